//! What workers remember of the runs' records, in case the catalog goes back in time.
//!
//! A worker remembers the newest record that it has seen of each run, and the run's **witnesses** keep it on disk.
//! They are the first three machines that answer, in the order of the run's replicas. A change is acknowledged once two
//! of them have fsynced it: see [`baton_protocol::recovery`].

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_catalog::Catalog;
use baton_host::{Host, Shared};
use baton_protocol::{
    checkpoint::{RunKey, is_valid_id},
    copies::{Copies, DURABLE_COPIES, Member, WANTED_COPIES, replicas},
    late_records::is_recovered_id,
    quorum::Progress,
    record::RunRecord,
    standing::Standing,
    watermark::HighWatermark,
};
use baton_store::LocalStores;
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{
    Fleet, Reply, Request, attest::Shortfall, kept::KeptRecords, late_records::LateRecords, machines,
    read_back::ReadBack, watermarks::Watermarks, witness_state::StoredState,
};

pub(crate) const WITNESS_TIMEOUT: Duration = Duration::from_millis(500);
/// A witness that has not answered after this long is given up on.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A worker whose disk is slower than this may be declared gone, though it answers.
const DISK_TIMEOUT: Duration = Duration::from_secs(3);
/// A worker that has declined to be a witness is taken not to be one for so long.
const DECLINED_FOR: Duration = Duration::from_secs(2);
/// A larger fleet is not called in full for one client.
pub(crate) const MAX_CANVASSED: usize = 64;

/// The records that this worker has seen, and those that it keeps on disk.
pub struct Witness {
    pub(crate) state: StoredState,
    pub(crate) watermarks: Watermarks,
    pub(crate) late_records: LateRecords,
    fleet: Arc<Fleet>,
    seen: Shared<BTreeMap<String, RunRecord>>,
    has_read_disk: Shared<bool>,
    has_seen_all: AtomicBool,
    progress: Mutex<Progress>,
    /// Why this worker cannot enrol.
    obstacle: Mutex<Option<String>>,
    /// When each worker last answered that it is no witness, or no longer counted as one.
    declined: Mutex<BTreeMap<String, Instant>>,
    kept: KeptRecords,
    pub(crate) read_back: ReadBack,
    /// The newest record of each id that two machines are known to have.
    replicated: Mutex<BTreeMap<String, RunRecord>>,
}

impl Witness {
    pub(crate) fn new(host: Host, fleet: Arc<Fleet>, catalog: Arc<dyn Catalog>) -> Self {
        let (seen, has_read_disk, has_seen_all, replicated) = Default::default();
        Self {
            fleet,
            seen,
            has_read_disk,
            has_seen_all,
            late_records: LateRecords::default(),
            progress: Mutex::default(),
            obstacle: Mutex::default(),
            declined: Mutex::default(),
            state: StoredState::new(host.disk.clone()),
            watermarks: Watermarks::new(catalog),
            read_back: ReadBack::default(),
            kept: KeptRecords::new(host.disk),
            replicated,
        }
    }

    /// Waits until this worker is a witness.
    pub async fn until_enrolled(&self) {
        self.state.until_enrolled().await;
    }

    /// Notes a record that was read from the catalog or written to it.
    pub fn see(&self, record: RunRecord) {
        let compare = |known: &RunRecord| {
            self.late_records.compare(known, &record);
            known.age() < record.age() || known.acknowledged < record.acknowledged
        };
        if self.seen.peek(|seen| seen.get(&record.run.id).is_none_or(compare)) {
            self.seen.update(|seen| keep_newer(seen, record));
        }
    }

    /// The newest record that this worker has seen, unless it lacks something of [a late one](crate::late_records).
    pub(crate) async fn recall_whole(&self, id: &str) -> Option<RunRecord> {
        self.until_read().await;
        self.whole(id)
    }

    fn whole(&self, id: &str) -> Option<RunRecord> {
        self.seen.peek(|seen| seen.get(id).filter(|_| !self.late_records.has(id)).cloned())
    }

    /// The newest record that this worker has seen. It may be out of date.
    pub async fn recall(&self, id: &str) -> Option<RunRecord> {
        self.until_read().await;
        self.seen.peek(|seen| seen.get(id).cloned())
    }

    /// The same, of every id.
    pub async fn recall_all(&self) -> BTreeMap<String, RunRecord> {
        self.until_read().await;
        self.seen.peek(Clone::clone)
    }

    /// The same, of the ids that begin so.
    pub(crate) async fn recall_prefixed(&self, prefix: &str) -> Vec<RunRecord> {
        self.until_read().await;
        self.seen.peek(|seen| {
            let later = seen.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
            later.take_while(|(id, _)| id.starts_with(prefix)).map(|(_, record)| record.clone()).collect()
        })
    }

    /// The same, of the live runs that have [recovered ids](RunRecord::recovered_id).
    pub(crate) async fn recall_recovered(&self) -> Vec<RunRecord> {
        self.until_read().await;
        let is_recovered = |record: &&RunRecord| !record.is_deleted() && is_recovered_id(&record.run.id);
        self.seen.peek(|seen| seen.values().filter(is_recovered).cloned().collect())
    }

    /// Waits until this worker has seen a later write than the one with this sequence number.
    pub async fn watch(&self, id: &str, sequence: u64) {
        self.seen.until(|seen| seen.get(id).is_some_and(|record| record.sequence > sequence)).await;
    }

    /// The newest record that this worker or the run's witnesses have seen.
    pub async fn consult(&self, id: &str) -> Option<RunRecord> {
        let request = Request::Recall(id.into());
        let ask = async |witness: Member| {
            let reply = timeout(WITNESS_TIMEOUT, self.fleet.call(&witness, &request)).await;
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

    /// Without the catalog: a record and a watermark that are as new as any that a client has been shown, if every member
    /// answers. One that is silent, dead or just started may have been the only one to see them. One that was drained has
    /// handed over its records, but not its watermarks, so without it only a watermark that covers the record will do.
    pub async fn canvass(&self, id: &str) -> Option<(RunRecord, HighWatermark)> {
        let members = self.fleet.known();
        let request = Request::Canvass(id.into(), members.len());
        if members.len() > MAX_CANVASSED {
            return None;
        }
        let ask = |member| timeout(WITNESS_TIMEOUT, self.fleet.call(member, &request));
        let (mut watermarks, mut term, mut departed) = (Vec::new(), 0, Vec::new());
        for (member, reply) in members.iter().zip(join_all(members.iter().map(ask).collect::<Vec<_>>()).await) {
            match reply.ok()? {
                Ok(Reply::Canvassed { record, watermark, promised }) => {
                    record.into_iter().for_each(|record| self.see(*record));
                    watermarks.extend(watermark);
                    term = promised.max(term);
                }
                Err(error) if error.is_gone() && member.draining => departed.push(member),
                _ => return None,
            }
        }
        // These may have died before they had handed over, and have been both witnesses of the newest record.
        if machines(departed.iter().copied().filter(|member| !member.gone)) >= DURABLE_COPIES {
            return None;
        }
        let was_asked = |name: &String| members.iter().any(|member| member.name == *name);
        // Our list of members may be as old as the record. A worker group that is all in it vouches for the rest.
        let record = self.recall(id).await.filter(|it| !it.workers.is_empty() && it.workers.iter().all(was_asked))?;
        let highest = watermarks.into_iter().max_by_key(|watermark| watermark.age);
        let visible = HighWatermark::visible(highest, &record, term.max(record.term))?;
        (departed.is_empty() || !visible.is_behind(&record)).then_some((record, visible))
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

    /// Whether this process knows all that this worker has ever witnessed, whatever has become of its disk.
    pub fn has_caught_up(&self) -> bool {
        self.progress() != Progress::FromDisk
    }

    pub(crate) fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    /// A process catches up once. In a fleet that has shrunk, it may have been trying in both ways.
    pub(crate) fn note_progress(&self, progress: Progress) {
        let mut noted = self.progress.lock();
        if *noted == Progress::FromDisk {
            *noted = progress;
        }
    }

    pub(crate) fn note_obstacle(&self, obstacle: Option<String>) {
        *self.obstacle.lock() = obstacle;
    }

    /// Whether two machines are known to have `record`, or a later one of its term.
    pub(crate) fn is_replicated(&self, record: &RunRecord) -> Result<bool, Shortfall> {
        match self.replicated.lock().get(&record.run.id) {
            Some(replicated) if replicated.term > record.term => Err(Shortfall::Outdated),
            replicated => Ok(!is_news(replicated, record)),
        }
    }

    pub(crate) fn note_replicated(&self, record: &RunRecord) {
        keep_newer(&mut self.replicated.lock(), record.clone());
    }

    /// Asks the witnesses of `id` to fsync something, and others in place of those that fail or are slow, but no more
    /// than `most` in all. Gives those that have done so, on as many machines as are `needed`, and as what they have enrolled.
    pub(crate) async fn ask_machines(
        &self,
        needed: usize,
        id: &str,
        request: &Request,
        most: usize,
    ) -> Result<Vec<(String, Standing)>, Shortfall> {
        let members = self.fleet.known();
        let mut copies = Copies::new(self.in_order(&members, id).into_iter().take(most).collect());
        let ask = async |member| (member, timeout(GIVE_UP_AFTER, self.fleet.call(member, request)).await);
        let (mut calls, mut witnesses) = (FuturesUnordered::new(), Vec::new());
        let mut widen_at = Instant::now() + WITNESS_TIMEOUT;
        let mut has_disk_failed = false;
        while copies.machines() < needed {
            calls.extend(std::iter::from_fn(|| copies.poll()).map(ask));
            match timeout_at(widen_at, calls.next()).await {
                Ok(Some((member, Ok(Ok(Reply::Fsynced(machine, enrolled_as))))))
                    if self.state.try_peek(|state| state.standings.counts(&member.name, enrolled_as)) =>
                {
                    copies.answered(member, Some(machine));
                    witnesses.push((member.name.clone(), enrolled_as));
                }
                Ok(Some((_, Ok(Ok(Reply::Outdated))))) => return Err(Shortfall::Outdated),
                Ok(Some((member, reply))) => {
                    if matches!(reply, Ok(Ok(Reply::No | Reply::Yes | Reply::Fsynced(..)))) {
                        self.declined.lock().insert(member.name.clone(), Instant::now());
                    }
                    has_disk_failed |= matches!(reply, Ok(Ok(Reply::Failed(_))));
                    copies.answered(member, None);
                }
                Ok(None) if has_disk_failed && !self.are_lacking() => return Err(Shortfall::Unsynced),
                Ok(None) => return Err(Shortfall::TooFewMachines(self.obstacle.lock().clone())),
                Err(_) => {
                    copies.give_up_waiting();
                    widen_at = Instant::now() + WITNESS_TIMEOUT;
                }
            }
        }
        Ok(witnesses)
    }

    /// Whether fewer than two machines have answered their last call.
    pub fn is_alone(&self) -> bool {
        let members = self.fleet.known();
        machines(members.iter().filter(|member| !member.gone && !self.fleet.is_suspect(member))) < DURABLE_COPIES
    }

    /// Whether fewer than two machines have answered their last call, and have not just declined to be witnesses.
    pub(crate) fn are_lacking(&self) -> bool {
        let (members, declined) = (self.fleet.known(), self.declined.lock());
        let has_declined = |member: &Member| declined.get(&member.name).is_some_and(|at| at.elapsed() < DECLINED_FOR);
        machines(members.iter().filter(|it| !it.gone && !self.fleet.is_suspect(it) && !has_declined(it)))
            < DURABLE_COPIES
    }

    /// Acts as a witness of `record`.
    pub async fn acknowledge(&self, record: RunRecord) -> Reply {
        let term = record.term;
        let is_kept = timeout(WITNESS_TIMEOUT, self.state.until_enrolled()).await.is_ok() && self.keep(record).await;
        if term < self.state.promised() {
            return Reply::Outdated;
        }
        // The next recovery must begin a later term, though the disk may not have taken this one's promise.
        self.state.raise_promise(term);
        match self.fsynced() {
            _ if self.fleet.is_draining() => Reply::No,
            Some(fsynced) if is_kept => fsynced,
            None if !self.fleet.host.disk.is_stalled() => Reply::No,
            _ => Reply::Failed("its disk has not taken the record".into()),
        }
    }

    /// What this worker says of something that it has fsynced, if it is a witness.
    pub(crate) fn fsynced(&self) -> Option<Reply> {
        let enrolled_as = self.state.try_peek(|state| state.is_enrolled.then_some(state.enrolled_as))?;
        Some(Reply::Fsynced(self.fleet.me.machine.clone(), enrolled_as))
    }

    /// Whether this worker has recalled what an earlier process kept.
    pub fn has_read_disk(&self) -> bool {
        self.has_read_disk.peek(|has| *has)
    }

    /// Waits until this worker has recalled what an earlier process kept.
    pub(crate) async fn until_read(&self) {
        self.has_read_disk.until(|has| *has).await;
    }

    /// Whether its disk has been read, and soon takes what it has still to write.
    pub(crate) async fn has_sound_disk(&self) -> bool {
        let probe = self.until_read().then(|()| self.state.update(|_| {}));
        let is_failing = self.read_back.is_failing() || self.fleet.host.disk.is_stalled();
        !is_failing && matches!(timeout(DISK_TIMEOUT, probe).await, Ok(Ok(())))
    }

    /// The ids whose records are on this worker's disk.
    pub async fn kept_ids(&self) -> Vec<String> {
        self.until_read().await;
        self.kept.ids()
    }

    /// Gives whether `record`, or a newer one, is fsynced on this worker's disk.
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

    /// Whether a file on this worker's disk may lack a change that `record` shows.
    pub fn keeps_older(&self, record: &RunRecord) -> bool {
        self.kept.has_older(record)
    }

    async fn write(&self, record: RunRecord, wants_both: bool) -> bool {
        let id = record.run.id.clone();
        if !is_valid_id(&id) {
            return false;
        }
        self.see(record.clone());
        self.until_read().await;
        if timeout(WITNESS_TIMEOUT, self.late_records.until_without(&id)).await.is_err() {
            return false;
        }
        let written = self.kept.write(record, wants_both, || self.whole(&id)).await;
        written.inspect_err(|error| tracing::warn!(run = id, %error, "cannot keep a copy of the run's record")).is_ok()
    }

    /// Recalls what an earlier process kept. Nothing else here answers until this is done.
    pub async fn read_disk(&self) {
        let state = self.state.read_disk(&self.read_back).await;
        self.fleet.remember(&state.members);
        self.fleet.note_standings(&state.standings);
        let recall = |record: RunRecord| {
            self.state.raise_promise(record.term);
            self.see(record);
        };
        self.kept.read(&self.read_back, recall).await;
        self.has_read_disk.update(|has| *has = true);
    }

    /// The workers that keep the run's checkpoint, if they are in reach; and the others, in the order of their turns.
    fn witnesses(&self, id: &str) -> (Vec<Member>, Vec<Member>) {
        let members = self.fleet.known();
        let order = self.in_order(&members, id);
        let mut copies = Copies::new(order.clone());
        let first: Vec<_> = std::iter::from_fn(|| copies.poll().cloned()).collect();
        let others =
            order.into_iter().filter(|member| !first.contains(member)).take(2 * WANTED_COPIES).cloned().collect();
        (first, others)
    }

    fn in_order<'a>(&self, members: &'a [Member], id: &str) -> Vec<&'a Member> {
        let mut order = replicas(members, &RunKey { id: id.into(), generation: 0 }, 0);
        order.retain(|member| !member.gone);
        order.sort_by_cached_key(|member| self.fleet.is_suspect(member));
        order
    }
}

pub(crate) fn is_behind(record: Option<&RunRecord>, other: &RunRecord) -> bool {
    record.is_none_or(|record| record.age() < other.age())
}

/// Whether `new` tells a client something that must not be taken back. A new reason is not worth an fsync.
pub(crate) fn is_news(old: Option<&RunRecord>, new: &RunRecord) -> bool {
    let is_same_run = |old: &RunRecord| old.facts.submission == new.facts.submission;
    let acknowledges_more = |old: &RunRecord| (old.acknowledged + 1..=old.saved_version()).contains(&new.acknowledged);
    old.is_none_or(|old| (old.age() < new.age() && new.adds_to(old)) || (is_same_run(old) && acknowledges_more(old)))
}

fn keep_newer(records: &mut BTreeMap<String, RunRecord>, record: RunRecord) {
    let Some(known) = records.get_mut(&record.run.id) else {
        return drop(records.insert(record.run.id.clone(), record));
    };
    let older = if known.age() < record.age() { std::mem::replace(known, record) } else { record };
    known.note_acknowledged(&older);
}
