//! Counts the rows at the plan's row counters, so that the coordinator can tell whether another plan would be better.
//!
//! Unlike the meter it counts whole versions only, and tables too. Nothing is sent until the coordinator asks.

use std::collections::BTreeMap;

use baton_columns::{Selection, hash_rows};
use baton_operators::OperatorStats;
use baton_plan::{Count, EdgeId, Placement, Site, StageId};
use baton_protocol::{BEFORE_LOOP, Version, replans::stretch_of};
use parking_lot::Mutex;

use super::Executor;
use crate::memory::Parts;

/// Enough to tell a key with a hundredth of the rows from one with next to none.
const SAMPLED_ROWS: usize = 2048;

#[derive(Default)]
pub(super) struct Statistics(Mutex<State>);

/// Each list is by row counter.
#[derive(Default)]
struct State {
    underway: BTreeMap<Version, Vec<Count>>,
    /// By stretch: how many of its versions have ended, and their means.
    stretches: BTreeMap<u32, (u64, Vec<Count>)>,
}

impl Executor {
    pub(super) fn count_lane(&self, stage: StageId, version: Version, stats: &[OperatorStats]) {
        for (row_counter, site) in self.sites() {
            let rows = match site {
                Site::Source(of) if of == stage => stats[0].rows_in,
                Site::Operator(of, operator) if of == stage => stats[operator].rows_out,
                _ => continue,
            };
            let underway = &mut self.statistics.0.lock().underway;
            underway.entry(version).or_insert_with(|| self.no_counts())[row_counter].merge(Count::of_part(rows));
        }
    }

    pub(super) fn count_sent(&self, edge: EdgeId, version: Version, rows: usize, network_bytes: usize) {
        let Some((counter, _)) = self.sites().find(|(_, site)| *site == Site::Edge(edge)) else { return };
        let sent = Count { rows: rows as f64, bytes: network_bytes as f64, ..Count::default() };
        self.statistics.0.lock().underway.entry(version).or_insert_with(|| self.no_counts())[counter].merge(sent);
    }

    /// All of a version's lanes have ended, and its tables are still there.
    pub(super) fn count_version(&self, version: Version) {
        if version == BEFORE_LOOP {
            return;
        }
        let state = &mut *self.statistics.0.lock();
        let mut counts = state.underway.remove(&version).unwrap_or_else(|| self.no_counts());
        for (row_counter, site) in self.sites() {
            let Site::Table(table) = site else { continue };
            for part in self.tables.peek(table, version) {
                counts[row_counter].merge(Count::of_part(part.rows() as u64));
            }
        }
        let stretch = stretch_of(version, self.start.first);
        let (versions, means) = state.stretches.entry(stretch).or_insert_with(|| (0, self.no_counts()));
        *versions += 1;
        means.iter_mut().zip(counts).for_each(|(mean, count)| mean.average_in(count, *versions));
    }

    /// By row counter, this worker's mean in a stretch of versions.
    pub(super) fn statistics(&self, stretch: u32) -> Vec<Count> {
        let means = self.statistics.0.lock().stretches.get(&stretch).map(|(_, means)| means.clone());
        let mut counts = means.unwrap_or_else(|| self.no_counts());
        for (row_counter, site) in self.sites() {
            if let Site::Sample(table, column) = site {
                counts[row_counter] = sample(&self.tables.peek(table, self.start.first), column);
            }
        }
        counts
    }

    fn no_counts(&self) -> Vec<Count> {
        vec![Count::default(); self.plan.row_counters.len()]
    }

    /// The row counters that this worker reads, by their positions.
    fn sites(&self) -> impl Iterator<Item = (usize, Site)> {
        let row_counters = self.plan.row_counters.iter().enumerate();
        row_counters
            .filter(|(_, row_counter)| row_counter.placement != Placement::Replicated || self.loop_end.is_some())
            .map(|(at, row_counter)| (at, row_counter.site))
    }
}

/// Takes rows at even steps, as the table may be in the order of this very column. Those on disk are left out.
fn sample(parts: &Parts, column: usize) -> Count {
    let step = parts.iter().map(|part| part.rows()).sum::<usize>().div_ceil(SAMPLED_ROWS).max(1);
    let (mut hashes, mut next) = (Vec::new(), 0);
    for spill_buffer in parts.iter().flat_map(|part| &part.spill_buffers) {
        let positions: Vec<_> = (next..spill_buffer.rows).step_by(step).map(|row| row as u32).collect();
        next = next + positions.len() * step - spill_buffer.rows;
        if let Some(batch) = spill_buffer.batch().filter(|_| !positions.is_empty()) {
            let taken = batch.project(&[column]).take(&Selection::new(positions));
            hashes.extend(hash_rows(taken.columns(), taken.rows()));
        }
    }
    hashes.sort_unstable();
    let most_rows = hashes.chunk_by(u64::eq).map(<[_]>::len).max();
    most_rows.map_or(Count::default(), |most| Count {
        rows: hashes.len() as f64,
        most_rows: most as f64,
        parts: 1.0,
        bytes: 0.0,
    })
}
