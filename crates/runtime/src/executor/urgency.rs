//! Which of an epoch's jobs goes first, and whether a lane should end its step for another.
//!
//! An exchange ends when its slowest sender does. Of hundreds of workers one has always just begun a long step of a newer
//! version, so if steps ran to their ends, every exchange would take as long as a step.

use std::sync::Arc;

use baton_plan::StageId;
use baton_protocol::{BEFORE_LOOP, Version};
use parking_lot::Mutex;

use super::Executor;

/// The ranks of an epoch's jobs that have no thread yet.
#[derive(Default)]
pub(super) struct WaitingJobs(Arc<Mutex<Vec<u64>>>);

/// One of them, until this is dropped.
pub(super) struct WaitingJob(Arc<Mutex<Vec<u64>>>, u64);

impl WaitingJobs {
    pub fn add(&self, rank: u64) -> WaitingJob {
        self.0.lock().push(rank);
        WaitingJob(self.0.clone(), rank)
    }
}

impl Drop for WaitingJob {
    fn drop(&mut self) {
        let mut ranks = self.0.lock();
        let position = ranks.iter().position(|&rank| rank == self.1).expect("it was added");
        ranks.swap_remove(position);
    }
}

impl Executor {
    /// The oldest version goes first, as Loop End is waiting for it; and within a version the last stage, which frees memory.
    pub(super) fn rank_of_job(&self, version: Version, stage: Option<StageId>) -> u64 {
        let stages = self.plan.stages.len();
        version * (stages as u64 + 1) + stage.map_or(0, |stage| stages - stage) as u64
    }

    /// Whether a job that goes before this stage of the loop is waiting for a thread.
    pub(super) fn is_outranked(&self, version: Version, stage: StageId) -> bool {
        let own = self.rank_of_job(version, Some(stage));
        version != BEFORE_LOOP
            && self.host.runtime.has_waiting_jobs()
            && self.waiting_jobs.0.lock().iter().any(|&rank| rank < own)
    }
}
