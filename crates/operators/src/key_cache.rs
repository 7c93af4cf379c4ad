//! What a worker's operators remember about fixed keys, from one version to the next.
//!
//! There is one cache for each epoch on each worker, so within it a lane's shards and a row's destination never change.
//! Any entry may be refused or dropped at any time. The operator then does its work in the plain way, or learns again.

use std::{any::Any, collections::HashMap, sync::Arc};

use baton_plan::StageId;
use parking_lot::Mutex;

/// An entry is dropped when so many versions have not used it.
const MOST_IDLE_VERSIONS: u64 = 8;

/// Memory that is counted against the worker's budget until this is dropped.
pub type Reservation = Box<dyn Any + Send + Sync>;

/// See the module.
pub struct KeyCache {
    entries: Mutex<HashMap<Name, Entry>>,
    reserve: Box<dyn Fn(usize) -> Option<Reservation> + Send + Sync>,
}

/// A stage, an operator's position in it or `None` for its source, and a key that the operator chooses.
type Name = (StageId, Option<usize>, u128);

struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    last_version: u64,
    _reservation: Reservation,
}

impl KeyCache {
    /// An empty cache. `reserve` sets so many bytes aside, if the worker can spare them.
    pub fn new(reserve: impl Fn(usize) -> Option<Reservation> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { entries: Mutex::default(), reserve: Box::new(reserve) })
    }

    /// Drops what has not been used lately, now that `version` is finished.
    pub fn end_version(&self, version: u64) {
        self.entries.lock().retain(|_, entry| entry.last_version + MOST_IDLE_VERSIONS > version);
    }

    /// Drops everything.
    pub fn clear(&self) {
        let _freed_outside_the_lock = std::mem::take(&mut *self.entries.lock());
    }

    /// Whether the operator at this position of a stage has an entry.
    pub(crate) fn is_used_by(&self, stage: StageId, operator: usize) -> bool {
        self.entries.lock().keys().any(|name| (name.0, name.1) == (stage, Some(operator)))
    }
}

/// One operator's entries, as one of its lanes sees them.
#[derive(Clone)]
pub(crate) struct Entries {
    pub cache: Arc<KeyCache>,
    pub stage: StageId,
    pub operator: Option<usize>,
    /// Which of the stage's lanes on this worker it is.
    pub lane: usize,
    pub version: u64,
}

impl Entries {
    pub fn get<T: Any + Send + Sync>(&self, key: u128) -> Option<Arc<T>> {
        let mut entries = self.cache.entries.lock();
        let entry = entries.get_mut(&(self.stage, self.operator, key))?;
        entry.last_version = entry.last_version.max(self.version);
        entry.value.clone().downcast().ok()
    }

    /// The entry under `key`. If there is none, but room for about `bytes`, it is made. Lanes that make one at the same
    /// time all get the first.
    pub fn get_or_make<T: Any + Send + Sync>(
        &self,
        key: u128,
        bytes: usize,
        make: impl FnOnce() -> T,
    ) -> Option<Arc<T>> {
        self.get(key).or_else(|| {
            let reservation = self.reserve(bytes)?;
            self.put(key, make(), reservation, |_| false);
            self.get(key)
        })
    }

    pub fn reserve(&self, bytes: usize) -> Option<Reservation> {
        (self.cache.reserve)(bytes)
    }

    /// Adds an entry. One that is there already stays, unless it `is_outdated`.
    pub fn put<T: Any + Send + Sync>(
        &self,
        key: u128,
        value: T,
        reservation: Reservation,
        is_outdated: impl Fn(&T) -> bool,
    ) {
        let (mut entries, name) = (self.cache.entries.lock(), (self.stage, self.operator, key));
        if entries.get(&name).and_then(|entry| entry.value.downcast_ref()).is_none_or(is_outdated) {
            entries
                .insert(name, Entry { value: Arc::new(value), last_version: self.version, _reservation: reservation });
        }
    }
}
