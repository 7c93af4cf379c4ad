//! Bounds how many dry runs a worker has at once, and so how much memory their child processes take.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use baton_host::{Host, Turn};
use baton_protocol::view::Refusal;
use baton_sandbox::Supervisor;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const AT_ONCE: usize = 3;
/// So that one analyst's slow workflows do not keep the others waiting.
const AT_ONCE_PER_ANALYST: usize = 2;
const MAX_WAITING_PER_ANALYST: usize = 256;

pub(crate) struct DryRuns {
    host: Host,
    slots: Semaphore,
    /// The slots of each analyst who has a dry run under way or waiting.
    analysts: Mutex<BTreeMap<u64, Weak<Semaphore>>>,
}

impl DryRuns {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), slots: Semaphore::new(AT_ONCE), analysts: Mutex::default() }
    }

    /// Has a compute thread call `dry_run`, once there is room. The child runs in that thread's place, so it takes
    /// turns with other work. If the future is dropped, as when the client goes away, the child is killed.
    pub async fn run<T: Send + 'static>(
        &self,
        turn: Turn,
        dry_run: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let own_slots = self.slots_of(turn.analyst);
        if Arc::strong_count(&own_slots) > MAX_WAITING_PER_ANALYST {
            return Err(Refusal::Unavailable("too many of your workflows are waiting to be checked".into()));
        }
        let _slots = (own_slots.acquire().await, self.slots.acquire().await);
        let runtime = self.host.runtime.clone();
        let supervisor = Arc::new(Supervisor::new(0, None, move || runtime.give_way()));
        let _guard = CancelOnDrop(supervisor.clone());
        self.host.compute(turn, move || supervisor.run(dry_run)).await
    }

    /// Gets a child ready. Dry runs wait for that one meanwhile, as a second would start from nothing.
    pub async fn warm_up(&self) {
        let _slots = self.slots.acquire_many(AT_ONCE as u32).await;
        self.host.compute(Turn::brief("", ""), super::warm_up).await;
    }

    fn slots_of(&self, analyst: u64) -> Arc<Semaphore> {
        let mut analysts = self.analysts.lock();
        analysts.retain(|_, slots| slots.strong_count() > 0);
        analysts.get(&analyst).and_then(Weak::upgrade).unwrap_or_else(|| {
            let slots = Arc::new(Semaphore::new(AT_ONCE_PER_ANALYST));
            analysts.insert(analyst, Arc::downgrade(&slots));
            slots
        })
    }
}

struct CancelOnDrop(Arc<Supervisor>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}
