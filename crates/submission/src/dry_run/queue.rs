//! Bounds how many dry runs a worker has at once, and so how much memory their child processes take.

use baton_host::{Host, Turn};
use baton_protocol::view::Refusal;

use crate::slots::Slots;

const AT_ONCE: usize = 3;
const AT_ONCE_PER_ANALYST: usize = 2;
const MAX_WAITING_PER_ANALYST: usize = 256;

pub(crate) struct DryRuns(Slots);

impl DryRuns {
    pub fn new(host: &Host) -> Self {
        Self(Slots::new(host, AT_ONCE, AT_ONCE_PER_ANALYST))
    }

    /// Has a compute thread call `dry_run`, once there is room. The child runs in that thread's place, so it takes
    /// turns with other work. If the future is dropped, the child is killed.
    pub async fn run<T: Send + 'static>(
        &self,
        turn: Turn,
        dry_run: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        if self.0.jobs_of(turn.analyst) >= MAX_WAITING_PER_ANALYST {
            return Err(Refusal::Unavailable("too many of your workflows are waiting to be checked".into()));
        }
        self.0.compute(turn, dry_run).await
    }

    /// Gets a child ready. Dry runs wait for that one meanwhile, as a second would start from nothing.
    pub async fn warm_up(&self) {
        let _slots = self.0.all.acquire_many(AT_ONCE as u32).await;
        self.0.host.compute(Turn::brief("", ""), super::warm_up).await;
    }
}
