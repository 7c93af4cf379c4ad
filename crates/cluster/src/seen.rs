//! The records that this worker has come across. They may be out of date, so they decide only when to look again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use baton_host::Shared;
use baton_protocol::record::RunRecord;
use parking_lot::Mutex;

/// See the module.
#[derive(Default)]
pub struct Seen {
    /// By id, the newest record, and the newest that is known to be confirmed.
    records: Shared<BTreeMap<String, [Option<Arc<RunRecord>>; 2]>>,
    active: Mutex<BTreeSet<String>>,
    has_all: OnceLock<bool>,
    /// See [`Registry::follow_deletions`](crate::Registry::follow_deletions).
    pub(crate) cached_runs: Mutex<BTreeSet<baton_protocol::checkpoint::RunKey>>,
    pub(crate) unread_cached_ids: Mutex<BTreeSet<String>>,
}

impl Seen {
    /// The newest record of this id.
    pub fn newest(&self, id: &str) -> Option<Arc<RunRecord>> {
        self.records.peek(|records| records.get(id)?[0].clone())
    }

    /// The newest that no restart of the catalog can take back.
    pub fn confirmed(&self, id: &str) -> Option<Arc<RunRecord>> {
        self.records.peek(|records| records.get(id)?[1].clone())
    }

    /// Waits until this worker has seen a later write than the one with this sequence number.
    pub async fn watch(&self, id: &str, sequence: u64) {
        let is_later =
            |[newest, _]: &[Option<Arc<RunRecord>>; 2]| newest.as_ref().is_some_and(|it| it.sequence > sequence);
        self.records.until(|records| records.get(id).is_some_and(is_later)).await;
    }

    pub(crate) fn see(&self, record: &RunRecord, is_confirmed: bool) {
        let is_news = |known: &Option<Arc<RunRecord>>| known.as_ref().is_none_or(|known| known.age() < record.age());
        let last = usize::from(is_confirmed);
        if self.records.peek(|records| records.get(&record.run.id).is_none_or(|known| is_news(&known[last]))) {
            let shared = Arc::new(record.clone());
            self.records.update(|records| {
                let known = &mut records.entry(record.run.id.clone()).or_default()[..=last];
                known.iter_mut().filter(|known| is_news(known)).for_each(|known| *known = Some(shared.clone()));
                match known[0].as_ref().is_some_and(|newest| !newest.is_deleted() && !newest.phase.has_ended()) {
                    true => self.active.lock().insert(record.run.id.clone()),
                    false => self.active.lock().remove(&record.run.id),
                };
            });
        }
    }

    /// Whether this process has listed all records, and so knows what any earlier one may have told a client.
    pub(crate) fn has_all(&self) -> bool {
        self.has_all.get() == Some(&true)
    }

    pub(crate) fn is_first_look(&self) -> bool {
        self.has_all.get().is_none()
    }

    pub(crate) fn note_first_look(&self, has_all: bool) {
        let _ = self.has_all.set(has_all);
    }

    /// The ids of the runs that had not ended when they were last seen.
    pub(crate) fn active_ids(&self) -> Vec<String> {
        self.active.lock().iter().cloned().collect()
    }
}
