//! What the other runs on this worker hold, so that a run which lacks room can tell whether it would fit alone.
//!
//! Runs that fill a worker together often stop within moments of each other, and the memory of one that has stopped
//! takes a while to come back. So what a run has held lately counts as well as what it holds.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::crashes::RunTag;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Executors;

const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A run that holds less is not noted, so small runs never take the lock.
const LEAST_NOTED_BYTES: u64 = 1 << 20;
/// Other runs are not to blame if they hold less than this part of the budget, or less than so many bytes.
const CROWD_DIVISOR: u64 = 16;
const LEAST_CROWD_BYTES: u64 = 32 << 20;

/// The most that each run has lately held, and when it last held half as much.
#[derive(Default)]
pub(crate) struct Neighbours(Mutex<BTreeMap<RunTag, (u64, Instant)>>);

impl Neighbours {
    pub fn note(&self, run: RunTag, bytes: u64) {
        if bytes < LEAST_NOTED_BYTES {
            return;
        }
        let (mut peaks, now) = (self.0.lock(), Instant::now());
        peaks.retain(|_, (_, at)| now < *at + REMEMBERED_FOR);
        let peak = peaks.get(&run).map_or(bytes, |(peak, _)| bytes.max(*peak));
        if bytes >= peak / 2 {
            peaks.insert(run, (peak, now));
        }
    }
}

impl Executors {
    /// The memory that all runs but this one hold or have lately held, or 0 if that is too little to matter.
    pub(crate) fn held_by_others(&self, run: RunTag) -> u64 {
        self.all().iter().for_each(|it| it.note_memory());
        let peaks = self.neighbours.0.lock();
        let others = peaks.iter().filter(|(other, (_, at))| **other != run && at.elapsed() < REMEMBERED_FOR);
        let bytes = others.map(|(_, (peak, _))| peak).sum();
        if bytes < LEAST_CROWD_BYTES.max(self.memory.budget_bytes / CROWD_DIVISOR) { 0 } else { bytes }
    }
}
