//! A value that tasks can wait on. `tokio::sync::watch` would do, but it wakes its waiters in a random order, which no
//! simulation could replay.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A value behind a lock, whose waiters are woken in order when it changes.
#[derive(Debug, Default)]
pub struct Shared<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Shared<T> {
    /// With no waiters.
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Looks at the value without waiting.
    pub fn peek<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.value.lock())
    }

    /// Changes the value, and has the waiters look again.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Waits until `attempt` gives something. What it changes wakes no one.
    pub async fn wait<R>(&self, mut attempt: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = attempt(&mut self.value.lock()) {
                return result;
            }
            changed.await;
        }
    }

    /// Waits until `condition` holds.
    pub async fn until(&self, condition: impl Fn(&T) -> bool) {
        self.wait(|value| condition(value).then_some(())).await;
    }
}
