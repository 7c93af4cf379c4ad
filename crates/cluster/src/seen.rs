//! The records that this worker has come across. They may be out of date, so they decide only when to look again.
//!
//! None is forgotten, as a worker answers for them while the catalog is out of reach. But those of ended runs are packed.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
};

use baton_host::Shared;
use baton_mirror::Term;
use baton_protocol::{Digest, codec, record::RunRecord};
use parking_lot::Mutex;

/// A change of one record wakes the watchers of this part of all.
const SIGNALS: usize = 256;
/// The records of so many ended runs stay as they are.
const UNPACKED_RUNS: usize = 256;

/// See the module.
#[derive(Default)]
pub struct Seen {
    records: Mutex<Records>,
    changes: Signals,
    has_all: OnceLock<bool>,
    /// See [`Registry::follow_deletions`](crate::Registry::follow_deletions).
    pub(crate) cached_runs: Mutex<BTreeSet<baton_protocol::checkpoint::RunKey>>,
    pub(crate) unread_cached_ids: Mutex<BTreeSet<String>>,
}

/// The newest record of an id, and the newest that is known to be confirmed.
type Known = [Option<Arc<RunRecord>>; 2];

#[derive(Default)]
struct Records {
    /// By id. An id is here or among the packed.
    unpacked: BTreeMap<String, Known>,
    packed: BTreeMap<Box<str>, Box<[u8]>>,
    active: BTreeSet<String>,
    /// The ids to be packed next.
    ended: VecDeque<String>,
}

/// [`Known`], with what a record does not write of itself. The second is left out if it is the first.
type Packed<R> = (Vec<(R, (Term, Option<u64>))>, bool);

struct Signals([Shared<()>; SIGNALS]);

impl Default for Signals {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Shared::default()))
    }
}

impl Signals {
    fn of(&self, id: &str) -> &Shared<()> {
        &self.0[Digest::of(id.as_bytes()).0 as usize % SIGNALS]
    }
}

impl Seen {
    /// The newest record of this id.
    pub fn newest(&self, id: &str) -> Option<Arc<RunRecord>> {
        self.records.lock().get(id)[0].take()
    }

    /// The newest that no restart of the catalog can take back.
    pub fn confirmed(&self, id: &str) -> Option<Arc<RunRecord>> {
        self.records.lock().get(id)[1].take()
    }

    /// Waits until this worker has seen a later write than the one with this sequence number.
    pub async fn watch(&self, id: &str, sequence: u64) {
        self.changes.of(id).until(|()| self.newest(id).is_some_and(|newest| newest.sequence > sequence)).await;
    }

    pub(crate) fn see(&self, record: &RunRecord, is_confirmed: bool) {
        let is_news = self.records.lock().see(record, is_confirmed);
        if is_news {
            self.changes.of(&record.run.id).update(|()| ());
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
        self.records.lock().active.iter().cloned().collect()
    }
}

impl Records {
    fn get(&self, id: &str) -> Known {
        self.unpacked.get(id).cloned().or_else(|| unpack(self.packed.get(id)?)).unwrap_or_default()
    }

    /// Gives whether it is news.
    fn see(&mut self, record: &RunRecord, is_confirmed: bool) -> bool {
        let is_older = |known: &Option<Arc<RunRecord>>| known.as_ref().is_none_or(|known| known.age() < record.age());
        let (id, last) = (&record.run.id, usize::from(is_confirmed));
        let mut known = self.get(id);
        if !is_older(&known[last]) {
            return false;
        }
        // Mostly it is the newest that has now been confirmed.
        let newest = known[0].clone().filter(|newest| **newest == *record);
        let shared = newest.unwrap_or_else(|| Arc::new(record.clone()));
        known[..=last].iter_mut().filter(|known| is_older(known)).for_each(|known| *known = Some(shared.clone()));
        let is_active = known[0].as_ref().is_some_and(|newest| !newest.is_deleted() && !newest.phase.has_ended());
        self.packed.remove(id.as_str());
        let is_new = self.unpacked.insert(id.clone(), known).is_none();
        if is_active {
            self.active.insert(id.clone());
        } else if self.active.remove(id) || is_new {
            self.ended.push_back(id.clone());
            self.pack_oldest();
        }
        true
    }

    fn pack_oldest(&mut self) {
        if self.ended.len() > UNPACKED_RUNS
            && let Some(id) = self.ended.pop_front().filter(|id| !self.active.contains(id))
            && let Some(packed) = self.unpacked.get(&id).and_then(pack)
        {
            self.unpacked.remove(&id);
            self.packed.insert(id.into(), packed);
        }
    }
}

/// Gives none unless it comes back the same, as a record's parts are made for JSON.
fn pack(known: &Known) -> Option<Box<[u8]>> {
    let is_one = known[0] == known[1];
    let records = known.iter().take(if is_one { 1 } else { 2 }).flatten();
    let packed: Packed<&RunRecord> = (records.map(|it| (&**it, it.read_as)).collect(), is_one);
    let bytes = Box::<[u8]>::from(&*codec::encode(&packed));
    (unpack(&bytes).as_ref() == Some(known)).then_some(bytes)
}

fn unpack(bytes: &[u8]) -> Option<Known> {
    let (records, is_one): Packed<RunRecord> = codec::decode(bytes).ok()?;
    let mut records = records.into_iter().map(|(record, read_as)| Arc::new(RunRecord { read_as, ..record }));
    let newest = records.next();
    Some([newest.clone(), if is_one { newest } else { records.next() }])
}
