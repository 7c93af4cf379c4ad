//! Bounds how many jobs of one kind are under way, so that those which have given way to others do not pile up in memory.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use baton_host::{Host, Turn};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(crate) struct Slots {
    pub host: Host,
    pub all: Semaphore,
    /// Fewer than all, so that one analyst's slow workflows do not keep the others waiting.
    per_analyst: usize,
    /// The slots of each analyst who has a job under way or waiting.
    analysts: Mutex<BTreeMap<u64, Weak<Semaphore>>>,
}

impl Slots {
    pub fn new(host: &Host, all: usize, per_analyst: usize) -> Self {
        Self { host: host.clone(), all: Semaphore::new(all), per_analyst, analysts: Mutex::default() }
    }

    /// [`Host::compute`], once there is a slot.
    pub async fn compute<T: Send + 'static>(&self, turn: Turn, work: impl FnOnce() -> T + Send + 'static) -> T {
        let own = self.of(turn.analyst);
        let _slots = (own.acquire().await, self.all.acquire().await);
        self.host.compute(turn, work).await
    }

    /// How many jobs the analyst has under way or waiting.
    pub fn jobs_of(&self, analyst: u64) -> usize {
        self.analysts.lock().get(&analyst).map_or(0, Weak::strong_count)
    }

    fn of(&self, analyst: u64) -> Arc<Semaphore> {
        let mut analysts = self.analysts.lock();
        analysts.retain(|_, slots| slots.strong_count() > 0);
        analysts.get(&analyst).and_then(Weak::upgrade).unwrap_or_else(|| {
            let slots = Arc::new(Semaphore::new(self.per_analyst));
            analysts.insert(analyst, Arc::downgrade(&slots));
            slots
        })
    }
}
