//! Which of an epoch's jobs goes first, and whether a lane should end its step for another.
//!
//! An exchange ends when its slowest sender does. Of hundreds of workers one has always just begun a long step of a newer
//! version, so if steps ran to their ends, every exchange would take as long as a step.

use std::{sync::Arc, time::Duration};

use baton_plan::{Source, StageId};
use baton_protocol::{BEFORE_LOOP, Version};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Executor;

/// For so long a standby reads only while the loop leaves a thread idle. Some workers never are, and a leaver cannot wait for ever.
const SPARING_TIME: Duration = Duration::from_secs(3);

/// The ranks of an epoch's jobs that have no thread yet, and when this worker has joined it.
pub(super) struct WaitingJobs(Arc<Mutex<Vec<u64>>>, Instant);

impl Default for WaitingJobs {
    fn default() -> Self {
        Self(Arc::default(), Instant::now())
    }
}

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
        if stage.is_some_and(|stage| self.is_sparing(stage)) {
            return u64::MAX;
        }
        let stages = self.plan.stages.len();
        version * (stages as u64 + 1) + stage.map_or(0, |stage| stages - stage) as u64
    }

    fn is_sparing(&self, stage: StageId) -> bool {
        self.start.is_standby
            && matches!(self.plan.stages[stage].source, Source::Inputs { .. })
            && self.waiting_jobs.1.elapsed() < SPARING_TIME
    }

    /// Whether a job that goes before this stage of the loop, or of a standby, is waiting for a thread.
    pub(super) fn is_outranked(&self, version: Version, stage: StageId) -> bool {
        if self.is_sparing(stage) {
            return self.host.runtime.has_waiting_jobs();
        }
        let own = self.rank_of_job(version, Some(stage));
        version != BEFORE_LOOP
            && self.host.runtime.has_waiting_jobs()
            && self.waiting_jobs.0.lock().iter().any(|&rank| rank < own)
    }
}
