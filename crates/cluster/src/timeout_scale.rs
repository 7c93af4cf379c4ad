//! How long this worker waits for a silent peer before it counts as failed.
//!
//! A shuffle between hundreds of machines holds packets up for seconds, and there a false alarm, from any of n * n
//! links, costs far more than a late one. So the limit follows the widest worker group that this worker is in, or is
//! gathering.

use std::sync::Arc;

use baton_net::Peers;
use parking_lot::Mutex;

/// In a wider worker group, the timeout is longer in proportion.
const PROMPT_WORKER_GROUP: usize = 125;

pub struct TimeoutScale {
    peers: Peers,
    /// The width of each worker group.
    worker_groups: Mutex<Vec<usize>>,
}

/// Keeps the timeout as long as one worker group needs, until it is dropped.
pub struct TimeoutGuard(Arc<TimeoutScale>, usize);

impl TimeoutScale {
    pub fn new(peers: Peers) -> Arc<Self> {
        Arc::new(Self { peers, worker_groups: Mutex::default() })
    }

    /// How many times as long as usual a member may be silent.
    pub fn factor(&self) -> f64 {
        factor(&self.worker_groups.lock())
    }

    pub fn widen_for(self: &Arc<Self>, workers: usize) -> TimeoutGuard {
        self.change(|worker_groups| worker_groups.push(workers));
        TimeoutGuard(self.clone(), workers)
    }

    fn change(&self, change: impl FnOnce(&mut Vec<usize>)) {
        let mut worker_groups = self.worker_groups.lock();
        change(&mut worker_groups);
        self.peers.set_timeout_scale(factor(&worker_groups));
    }
}

impl Drop for TimeoutGuard {
    fn drop(&mut self) {
        self.0.change(|worker_groups| {
            worker_groups
                .swap_remove(worker_groups.iter().position(|&workers| workers == self.1).expect("it was counted"));
        });
    }
}

fn factor(worker_groups: &[usize]) -> f64 {
    worker_groups.iter().copied().fold(PROMPT_WORKER_GROUP, usize::max) as f64 / PROMPT_WORKER_GROUP as f64
}
