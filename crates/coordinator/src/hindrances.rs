//! What an epoch's workers have long been waiting for. That is the run's reason only while it saves nothing.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{Rank, Version};
use baton_runtime::Hindrance;
use tokio::time::Instant;

const STANDSTILL: Duration = Duration::from_secs(3);
/// See [`Hindrances::lacks_input`].
const SECOND_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Hindrances {
    reported: BTreeMap<Rank, Hindrance>,
    /// The newest saved version, and when that was first seen.
    saved: Option<(Version, Instant)>,
    /// When a worker last asked for more to read.
    has_read_at: Option<Instant>,
}

impl Hindrances {
    pub fn note(&mut self, reporter: Rank, hindrance: Option<Hindrance>) {
        match hindrance {
            Some(hindrance) => self.reported.insert(reporter, hindrance),
            None => self.reported.remove(&reporter),
        };
    }

    pub fn note_reading(&mut self) {
        self.has_read_at = Some(Instant::now());
    }

    /// Whether such a run only waits for an input, after so many `earlier_epochs` that saved nothing.
    ///
    /// A split that comes slowly looks the same, and is begun again if the run gives way. So each such epoch doubles the time for
    /// which reading must get nowhere, or two runs could take turns for ever.
    pub fn lacks_input(&mut self, saved: Version, earlier_epochs: u64) -> bool {
        let patience = earlier_epochs.checked_sub(1).map_or(STANDSTILL, |more| SECOND_PATIENCE * (1 << more.min(20)));
        let is_hindered = self.worst(saved).is_some_and(|it| !it.is_pause);
        let moved_at = self.has_read_at.max(self.saved.map(|(_, since)| since));
        is_hindered && moved_at.is_some_and(|at| at.elapsed() >= patience)
    }

    /// Why a run that has `saved` so many versions stands still, if it does.
    pub fn worst(&mut self, saved: Version) -> Option<Hindrance> {
        self.saved.take_if(|(before, _)| *before != saved);
        let (_, since) = self.saved.get_or_insert_with(|| (saved, Instant::now()));
        self.reported.values().min_by_key(|it| !it.is_pause).filter(|_| since.elapsed() >= STANDSTILL).cloned()
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_that_gives_way_in_vain_gets_ever_longer_for_a_slow_split() {
    use baton_protocol::reasons::{Code, Reason};

    let mut hindrances = Hindrances::default();
    hindrances.note(0, Some(Hindrance { reason: Reason::new(Code::ObjectStoreSilent, "late"), is_pause: false }));
    assert!(!hindrances.lacks_input(0, 0));
    tokio::time::sleep(Duration::from_secs(100)).await;
    assert_eq!([0, 1, 2, 3, 99].map(|epochs| hindrances.lacks_input(0, epochs)), [true, true, true, false, false]);
    hindrances.note_reading();
    assert!(!hindrances.lacks_input(0, 0));
}
