//! The claims as streams: which of them are in each day's batch, and in each office's.

use std::ops::Range;

use crate::{DAYS, OFFICES, Spec, claims::day};

/// Claims are dealt out to the offices in rounds of so many. Office 0 takes the first 20 of each round. Because the
/// office follows from the id, an office's claims can be found without looking at those of the others.
const ROUND: i64 = OFFICES as i64 + 19;

/// One batch of a stream of claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamBatch {
    /// The day of its claims, from 1 to [`DAYS`].
    pub day: u64,
    /// The office that took them, below [`OFFICES`]; or `None` for all offices.
    pub office: Option<u64>,
}

impl StreamBatch {
    /// The batch that is written in this folder, if there is one.
    pub fn in_folder(folder: &str) -> Option<Self> {
        let batch = match Vec::from_iter(folder.split('/'))[..] {
            ["days", day] => Self { day: day.parse().ok()?, office: None },
            ["offices", office, day] => Self { day: day.parse().ok()?, office: Some(office.parse().ok()?) },
            _ => return None,
        };
        let exists = (1..=DAYS).contains(&batch.day) && batch.office.is_none_or(|office| office < OFFICES);
        (exists && batch.folder() == folder).then_some(batch)
    }

    /// `days/D` or `offices/K/D`.
    pub fn folder(self) -> String {
        match self.office {
            None => format!("days/{}", self.day),
            Some(office) => format!("offices/{office}/{}", self.day),
        }
    }

    /// About how many claims it has. To count them would take a look at every claim.
    pub fn expected_rows(self, spec: &Spec) -> u64 {
        let places = self.places();
        spec.claims * (places.end - places.start) as u64 / ROUND as u64 / DAYS
    }

    /// Those of these claims that are in the batch, in order.
    pub fn select(self, spec: &Spec, ids: Range<i64>) -> impl Iterator<Item = i64> + Send + use<> {
        let (day_of, places) = (day(spec.seed), self.places());
        let rounds = (ids.start / ROUND * ROUND..ids.end).step_by(ROUND as usize);
        let of_round = move |round: i64| (round + places.start).max(ids.start)..(round + places.end).min(ids.end);
        rounds.flat_map(of_round).filter(move |&id| day_of(id) == self.day as i64)
    }

    /// The places in a round that go to the batch's offices.
    fn places(self) -> Range<i64> {
        match self.office.map(|office| office as i64) {
            None => 0..ROUND,
            Some(0) => 0..20,
            Some(office) => 19 + office..20 + office,
        }
    }
}
