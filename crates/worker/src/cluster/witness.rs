//! What workers remember of the runs' records, in case the catalog goes back in time.
//!
//! A worker remembers the newest record that it has seen of each run, and a few **witnesses** of each run keep it on
//! disk. A client is told of a change only once they have, so what it was told outlasts the catalog's disks together
//! with a power cut. Witnesses that are slow or out of reach are not waited for long: the catalog has the record too.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::Host;
use baton_protocol::{
    checkpoint::{RunKey, is_valid_id},
    copies::{Copies, DURABLE_COPIES, Member, WANTED_COPIES, keepers},
    horizon::Horizon,
    record::RunRecord,
};
use baton_store::Shelves;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Fleet, kept::KeptRecords};
use crate::{
    message::{Reply, Request},
    shared::Shared,
};

pub(super) const WITNESS_PATIENCE: Duration = Duration::from_millis(500);
/// A larger fleet is not called in full for one client.
const MAX_CANVASSED: usize = 64;

pub(crate) struct Witness {
    fleet: Arc<Fleet>,
    seen: Shared<BTreeMap<String, RunRecord>>,
    has_read_disk: Shared<bool>,
    has_seen_all: AtomicBool,
    kept: KeptRecords,
    /// The newest record of each id that its witnesses have been given.
    vouched: Mutex<BTreeMap<String, RunRecord>>,
}

impl Witness {
    pub fn new(host: Host, fleet: Arc<Fleet>) -> Self {
        let (seen, has_read_disk, has_seen_all, vouched) = Default::default();
        Self { fleet, seen, has_read_disk, has_seen_all, kept: KeptRecords::new(host.disk), vouched }
    }

    /// Notes a record that was read from the catalog or written to it.
    pub fn see(&self, record: RunRecord) {
        if self.seen.peek(|seen| is_behind(seen.get(&record.run.id), &record)) {
            self.seen.update(|seen| keep_newer(seen, record));
        }
    }

    /// The newest record that this worker has seen. It may be out of date.
    pub async fn recall(&self, id: &str) -> Option<RunRecord> {
        self.has_read_disk.until(|has| *has).await;
        self.seen.peek(|seen| seen.get(id).cloned())
    }

    /// The same, of every id.
    pub async fn recall_all(&self) -> BTreeMap<String, RunRecord> {
        self.has_read_disk.until(|has| *has).await;
        self.seen.peek(Clone::clone)
    }

    /// Waits until this worker has seen a later write than the one with this sequence number.
    pub async fn watch(&self, id: &str, sequence: u64) {
        self.seen.until(|seen| seen.get(id).is_some_and(|record| record.sequence > sequence)).await;
    }

    /// The newest record that this worker or the run's witnesses have seen.
    pub async fn consult(&self, id: &str) -> Option<RunRecord> {
        let request = Request::Recall(id.into());
        let ask = async |witness: Member| {
            let reply = timeout(WITNESS_PATIENCE, self.fleet.call(&witness, &request)).await;
            if let Ok(Ok(Reply::Record(Some(record)))) = reply {
                self.see(*record);
            }
        };
        // Members that have joined since may stand ahead of those that were told.
        let (mut asked, others) = self.witnesses(id);
        asked.extend(others.into_iter().filter(|other| !self.fleet.is_suspect(other)).take(WANTED_COPIES));
        join_all(asked.into_iter().map(ask).collect::<Vec<_>>()).await;
        self.recall(id).await
    }

    /// Without the catalog: a record that is as new as any that a client has been shown, if every member answers. One
    /// that is silent, dead or just started may have been the only one to see it.
    pub async fn canvass(&self, id: &str) -> Option<RunRecord> {
        let members = self.fleet.known();
        let request = Request::Canvass(id.into(), members.len());
        if members.len() > MAX_CANVASSED {
            return None;
        }
        let ask = |member| timeout(WITNESS_PATIENCE, self.fleet.call(member, &request));
        for (member, reply) in members.iter().zip(join_all(members.iter().map(ask).collect::<Vec<_>>()).await) {
            match reply.ok()? {
                Ok(Reply::Record(record)) => record.into_iter().for_each(|record| self.see(*record)),
                Err(error) if error.is_gone() && member.draining => {}
                _ => return None,
            }
        }
        let was_asked = |name: &String| members.iter().any(|member| member.name == *name);
        // Our list of members may be as old as the record. A crew that is all in it vouches for the rest.
        self.recall(id).await.filter(|record| !record.workers.is_empty() && record.workers.iter().all(was_asked))
    }

    /// Notes all the catalog's records.
    pub fn see_all<'a>(&self, records: impl Iterator<Item = &'a RunRecord>) {
        records.for_each(|record| self.see(record.clone()));
        self.has_seen_all.store(true, Relaxed);
    }

    /// Whether this process knows at least what any earlier one of this worker may have told a client.
    pub fn has_seen_all(&self) -> bool {
        self.has_seen_all.load(Relaxed)
    }

    /// How many of the run's usual witnesses do not answer.
    pub async fn count_absent(&self, id: &str) -> usize {
        let members = self.fleet.known();
        let mut copies = Copies::new(keepers(&members, &RunKey { id: id.into(), generation: 0 }, 0));
        let ask = |member| timeout(WITNESS_PATIENCE, self.fleet.call(member, &Request::Ping));
        let replies = join_all(std::iter::from_fn(|| copies.poll()).map(ask).collect::<Vec<_>>()).await;
        replies.iter().filter(|reply| !matches!(reply, Ok(Ok(_)))).count()
    }

    /// Has the run's witnesses keep `record`. Whatever shows it to a client waits for this.
    pub async fn vouch(&self, record: &RunRecord) {
        if !is_news(self.vouched.lock().get(&record.run.id), record) {
            return;
        }
        let (request, (witnesses, _)) = (Request::Witness(Box::new(record.clone())), self.witnesses(&record.run.id));
        let replies: FuturesUnordered<_> = witnesses.iter().map(|to| self.fleet.call(to, &request)).collect();
        let fsynced = replies.filter(|reply| std::future::ready(matches!(reply, Ok(Reply::Yes))));
        let _ = timeout(WITNESS_PATIENCE, fsynced.take(DURABLE_COPIES).count()).await;
        keep_newer(&mut self.vouched.lock(), record.clone());
    }

    /// Acts as a witness of `record`. Gives whether it, or a newer one, is fsynced.
    pub async fn keep(&self, record: RunRecord) -> bool {
        self.write(record, false).await
    }

    /// The same, but a record that has come to rest goes into the other file too, so that damage to one loses nothing.
    pub async fn keep_twice(&self, record: RunRecord) {
        self.write(record, true).await;
    }

    /// See [`KeptRecords::scrub`].
    pub async fn scrub(&self, position: &mut usize) {
        self.kept.scrub(position).await;
    }

    /// Whether this worker's disk has missed a change that `record` shows.
    pub fn keeps_older(&self, record: &RunRecord) -> bool {
        self.kept.has_older(record)
    }

    async fn write(&self, record: RunRecord, wants_both: bool) -> bool {
        let id = record.run.id.clone();
        if !is_valid_id(&id) {
            return false;
        }
        self.see(record.clone());
        self.has_read_disk.until(|has| *has).await;
        let written = self.kept.write(record, wants_both, || self.seen.peek(|seen| seen.get(&id).cloned())).await;
        written.inspect_err(|error| tracing::warn!(run = id, %error, "cannot keep a copy of the run's record")).is_ok()
    }

    /// Forgets a run that the catalog does not have, if the horizon has passed it.
    pub async fn forget(&self, id: &str, horizon: &Horizon) {
        let forget = |records: &mut BTreeMap<String, RunRecord>| {
            records.get(id).is_some_and(|record| horizon.has_passed(&record.run)) && records.remove(id).is_some()
        };
        forget(&mut self.vouched.lock());
        self.kept.remove(id, || self.seen.update(forget)).await;
    }

    /// Recalls what an earlier process kept. Nothing else here answers until this is done.
    pub async fn read_disk(&self) {
        self.kept.read(|record| self.see(record)).await;
        self.has_read_disk.update(|has| *has = true);
    }

    /// The workers that keep the run's checkpoint, if they are in reach; and the others, in the order of their turns.
    fn witnesses(&self, id: &str) -> (Vec<Member>, Vec<Member>) {
        let members = self.fleet.known();
        let mut order = keepers(&members, &RunKey { id: id.into(), generation: 0 }, 0);
        order.sort_by_cached_key(|member| self.fleet.is_suspect(member));
        let mut copies = Copies::new(order.clone());
        let first: Vec<_> = std::iter::from_fn(|| copies.poll().cloned()).collect();
        let others =
            order.into_iter().filter(|member| !first.contains(member)).take(2 * WANTED_COPIES).cloned().collect();
        (first, others)
    }
}

pub(super) fn is_behind(record: Option<&RunRecord>, other: &RunRecord) -> bool {
    record.is_none_or(|record| record.age() < other.age())
}

/// Whether `new` tells a client something that must not be taken back. A new epoch or reason is not worth an fsync.
pub(super) fn is_news(old: Option<&RunRecord>, new: &RunRecord) -> bool {
    let gist = |record: &RunRecord| (record.run.generation, record.orders, record.saved, record.phase.has_ended());
    is_behind(old, new) && old.is_none_or(|old| gist(old) != gist(new))
}

fn keep_newer(records: &mut BTreeMap<String, RunRecord>, record: RunRecord) {
    if is_behind(records.get(&record.run.id), &record) {
        records.insert(record.run.id.clone(), record);
    }
}
