//! The runs' records in the catalog.
//!
//! Workers go by the newest write, so that a run keeps its coordinator and can say why it waits while nothing can be confirmed.
//! A catalog that restarts may lose such a write. So clients are told only what is [confirmed](Registry::confirm).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::{Catalog, Range, Unavailable};
use baton_mirror::Term;
use baton_protocol::{Digest, record::RunRecord, view::Phase, visible::Visible};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

use crate::{
    event_log::EventLog,
    fleet::Fleet,
    index,
    mirrors::{
        confirm::Confirmer,
        confirmed::Confirmed,
        gate::{Gate, LastWrite, Pass, Slot},
        layout::{RUNS, SUBMISSIONS, stage},
        message::Need,
    },
    seen::Seen,
};

/// No run keeps more than this in the catalog, beside its record.
pub(crate) const MOST_SUBMISSION_BYTES: usize = 64 << 10;
/// How long a reader waits for the mirrors, and how long if they are known to be out of reach. These decide only
/// whether it is shown the newest version or an earlier one.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const LONE_READ_TIMEOUT: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);
/// A run that ends so soon after its claim has one batch for both, unless a client asks in between.
const SHORT_RUN: Duration = Duration::from_millis(50);

/// What the catalog has under one id.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    /// The record, which may be a tombstone.
    pub record: Option<RunRecord>,
    last_write: LastWrite,
    pass: Pass,
}

/// An entry on its way to another worker, which then need not read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentEntry(Option<Box<RunRecord>>, LastWrite, Term);

impl Entry {
    /// For [`Registry::received`].
    pub fn sent(&self) -> SentEntry {
        SentEntry(self.record.clone().map(Box::new), self.last_write, self.pass.term)
    }

    /// The record, unless the run is deleted.
    pub fn live(&self) -> Option<&RunRecord> {
        self.record.as_ref().filter(|record| !record.is_deleted())
    }

    /// How many orders the id has had, as far as the catalog knows.
    pub fn orders(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.orders)
    }
}

/// Reads and writes the runs' records.
pub struct Registry {
    /// What this worker's writes have done to runs.
    pub event_log: EventLog,
    /// The records that this worker has read or written.
    pub seen: Arc<Seen>,
    /// The [mirrored keys](crate::MIRRORED). It reads only what is confirmed, and a write returns once it is.
    pub catalog: Arc<dyn Catalog>,
    pub(crate) fleet: Arc<Fleet>,
    pub(crate) gate: Arc<Gate>,
    pub(crate) confirmer: Arc<Confirmer>,
    /// For each run whose last write the catalog has refused, the write that it was to follow, and why.
    refusals: Mutex<BTreeMap<String, (LastWrite, Unavailable)>>,
    /// By id, the revisions in the index at the last [`Registry::delivered`].
    pub(crate) last_delivered: Mutex<BTreeMap<String, Option<baton_catalog::Revision>>>,
    /// By the key before it and its length, the last key of a page of [`Registry::labels`].
    pub(crate) page_ends: Mutex<BTreeMap<(String, usize), String>>,
}

impl Registry {
    pub(crate) fn new(fleet: Arc<Fleet>, gate: Arc<Gate>, confirmer: Arc<Confirmer>) -> Arc<Self> {
        let (event_log, seen, refusals, last_delivered, page_ends) = Default::default();
        let catalog = Arc::new(Confirmed { gate: gate.clone(), confirmer: confirmer.clone() });
        Arc::new(Self { event_log, seen, catalog, fleet, gate, confirmer, refusals, last_delivered, page_ends })
    }

    /// A linearizable read. Before a client is told of it, see [`Registry::confirm`].
    pub async fn get(&self, id: &str) -> Result<Entry, Unavailable> {
        let key = format!("{RUNS}{id}");
        let (pass, mut slots) = self.gate.read_slots(&[Range::key(&key)]).await?;
        self.entry(&key, slots.remove(&key).unwrap_or_default(), pass)
    }

    /// As if this worker had read it when the sender did. Only a swap shows whether it is still the newest.
    pub fn received(&self, SentEntry(record, last_write, term): SentEntry) -> Option<Entry> {
        let pass = self.gate.last_pass().filter(|pass| pass.term == term)?;
        Some(Entry { record: Some(RunRecord { read_as: (term, last_write.staged), ..*record? }), last_write, pass })
    }

    /// The records whose ids begin so, or why they cannot be read.
    pub async fn list_from(&self, prefix: &str) -> Result<Vec<Result<RunRecord, Unavailable>>, Unavailable> {
        self.read_records(&[Range::prefix(&format!("{RUNS}{prefix}"))]).await
    }

    /// Those whose ids begin so.
    pub async fn list_prefixed(&self, prefix: &str) -> Result<Vec<RunRecord>, Unavailable> {
        self.list_from(prefix).await?.into_iter().collect()
    }

    pub(crate) async fn read_records(
        &self,
        ranges: &[Range],
    ) -> Result<Vec<Result<RunRecord, Unavailable>>, Unavailable> {
        let (pass, slots) = self.gate.read_slots(ranges).await?;
        Ok(slots
            .into_iter()
            .filter_map(|(key, slot)| self.entry(&key, slot, pass).map(|it| it.record).transpose())
            .collect())
    }

    fn entry(&self, key: &str, Slot { confirmed, newest, last_write }: Slot, pass: Pass) -> Result<Entry, Unavailable> {
        let see = |value: Bytes, staged: Option<u64>| {
            let record = RunRecord { read_as: (pass.term, staged), ..parse(key, &value)? };
            self.seen.see(&record, staged.is_none());
            Ok::<_, Unavailable>(record)
        };
        confirmed.filter(|_| last_write.staged.is_some()).map(|value| see(value, None)).transpose()?;
        Ok(Entry { record: newest.map(|value| see(value, last_write.staged)).transpose()?, last_write, pass })
    }

    /// Returns once no restart of the catalog can take back what `record` tells a client.
    pub async fn confirm(&self, record: &RunRecord) -> Result<(), Unavailable> {
        match confirm(&self.seen, &self.confirmer, record).await {
            // It may have outlived its term.
            Err(_) if self.gate.last_pass().is_some_and(|pass| pass.term != record.read_as.0) => {
                self.get(&record.run.id).await?;
                self.is_all_visible(record).then_some(()).ok_or(Unavailable::Restarted)
            }
            outcome => outcome,
        }
    }

    /// For a client that only reads: how much of the record may be shown. If it is not confirmed soon, that is what was
    /// confirmed before. So a run can say why it has paused, and the last machine can give its rows.
    pub async fn visible(&self, record: &RunRecord) -> Result<Visible, Unavailable> {
        let time_limit = if self.fleet.is_alone() { LONE_READ_TIMEOUT } else { READ_TIMEOUT };
        let obstacle = match timeout(time_limit, self.confirm(record)).await {
            Ok(Ok(())) => return Ok(Visible::of(record, Some(record), None)),
            Ok(Err(error)) => {
                Some(error).filter(|it| matches!(it, Unavailable::Refused(_) | Unavailable::TooFewWorkers(_)))
            }
            Err(_) => None,
        };
        // One that is alone may only be cut off, from workers that are about to confirm it.
        let reason = match self.fleet.is_alone() {
            true if !self.fleet.is_known_outage().await => None,
            true => obstacle.or(Some(Unavailable::TooFewWorkers(
                "two machines must have a change on disk before it is shown".into(),
            ))),
            false => obstacle,
        };
        let confirmed = self.seen.confirmed(&record.run.id);
        match confirmed.as_deref() {
            Some(confirmed) if confirmed.read_as.0 > record.read_as.0 => Err(Unavailable::Restarted),
            Some(confirmed) if confirmed.age() >= record.age() => Ok(Visible::of(record, Some(record), None)),
            confirmed => Ok(Visible::of(record, confirmed, reason.as_ref().map(Unavailable::reason))),
        }
    }

    /// Whether [`Registry::visible`] is known to give all of the record. This calls no one.
    pub fn is_all_visible(&self, record: &RunRecord) -> bool {
        is_confirmed(&self.seen, record)
    }

    /// Begins a run in place of what `entry` holds, unless someone else has written since that was read. The encoded `submission`
    /// is what [saving it](crate::SubmissionStore::save) has left for the catalog.
    pub async fn create(
        &self,
        entry: &Entry,
        record: RunRecord,
        submission: &Bytes,
    ) -> Result<Option<Entry>, Unavailable> {
        self.write(entry, record, Some(submission.clone()).filter(|it| (1..=MOST_SUBMISSION_BYTES).contains(&it.len())))
            .await
    }

    /// Changes the run that `entry` holds, unless someone else has written since that was read.
    pub async fn swap(&self, entry: &Entry, record: RunRecord) -> Result<Option<Entry>, Unavailable> {
        let is_same = |old: &RunRecord| old.facts.submission == record.facts.submission;
        assert!(entry.record.as_ref().is_some_and(is_same), "a run is created together with its submission");
        self.write(entry, record, None).await
    }

    async fn write(
        &self,
        entry: &Entry,
        mut record: RunRecord,
        submission: Option<Bytes>,
    ) -> Result<Option<Entry>, Unavailable> {
        let (id, revision) = (record.run.id.clone(), self.catalog.new_revision());
        record.date_changes(entry.live(), self.fleet.host.now_ms());
        record.sequence = entry.record.as_ref().map_or(0, |old| old.sequence) + 1;
        entry.record.iter().for_each(|old| record.count_note(old, &self.fleet.me.name));
        record.read_as = (entry.pass.term, Some(revision));
        let (key, value) = (format!("{RUNS}{id}"), serde_json::to_vec(&record).expect("a record is plain data"));
        let mut writes = vec![stage(&key, Some(value.into()), revision)];
        if submission.is_some() || record.is_deleted() {
            writes.push(stage(&submission_key(record.facts.submission), submission, revision));
        }
        let indexed = index::changes(entry.record.as_ref(), &record);
        writes.extend(indexed.into_iter().map(|(key, value)| stage(&key, value, revision)));
        // To look for a write on the stage that has left it takes one transaction more.
        let has_left =
            self.seen.confirmed(&id).zip(entry.record.as_ref()).is_some_and(|(it, old)| it.age() >= old.age());
        let last_write = LastWrite { staged: entry.last_write.staged.filter(|_| !has_left), ..entry.last_write };
        let outcome = self.gate.stage(entry.pass, &[(&key, last_write)], &writes).await;
        match &outcome {
            Err(error) if error.is_refusal() => drop(self.refusals.lock().insert(id, (last_write, error.clone()))),
            Err(_) => {}
            Ok(_) => drop(self.refusals.lock().remove(&id)),
        }
        if !outcome? {
            return Ok(None);
        }
        self.event_log.note(entry.record.as_ref(), &record);
        // So that it is confirmed by the time that a client asks, or if none does.
        if entry
            .record
            .as_ref()
            .is_none_or(|old| record.adds_to(old) || record.wants_coordinator() != old.wants_coordinator())
        {
            let (seen, confirmer, record) = (self.seen.clone(), self.confirmer.clone(), record.clone());
            let is_first_claim = record.coordinator.is_some()
                && entry.record.as_ref().is_some_and(|old| old.epoch == 0 && old.has_gist_of(&record));
            self.fleet.host.spawn(async move {
                let is_last = |it: Arc<RunRecord>| it.read_as.0 == record.read_as.0 && !it.adds_to(&record);
                if is_first_claim {
                    sleep(SHORT_RUN).await;
                    if is_confirmed(&seen, &record) {
                        return;
                    }
                }
                while insist(&seen, &confirmer, &record).await.is_err_and(|error| error != Unavailable::Restarted)
                    && seen.newest(&record.run.id).is_some_and(is_last)
                {
                    sleep(RETRY).await;
                }
            });
        }
        self.seen.see(&record, false);
        let last_write = LastWrite { staged: Some(revision), settled: Some(revision) };
        Ok(Some(Entry { record: Some(record), last_write, pass: entry.pass }))
    }

    /// The entry's record, paused if the catalog has refused this worker's write to it and taken no other since. That
    /// is the one reason for a wait that cannot be written into the record.
    pub fn with_refusal(&self, entry: &Entry, record: &RunRecord) -> RunRecord {
        let mut record = record.clone();
        if let Some((last_write, refusal)) = self.refusals.lock().get(&record.run.id)
            && entry.last_write.settled == last_write.settled
        {
            record.report(Phase::Paused, Some(refusal.reason()));
        }
        record
    }

    /// Whether the catalog has answered, and is not known to have restarted since. This calls no one.
    pub fn is_open(&self) -> bool {
        self.gate.last_pass().is_some()
    }
}

fn is_confirmed(seen: &Seen, record: &RunRecord) -> bool {
    let has_all =
        |it: Arc<RunRecord>| (it.read_as.0 == record.read_as.0 && it.age() >= record.age()) || !record.adds_to(&it);
    seen.confirmed(&record.run.id).is_some_and(has_all)
}

async fn confirm(seen: &Seen, confirmer: &Confirmer, record: &RunRecord) -> Result<(), Unavailable> {
    if is_confirmed(seen, record) { Ok(()) } else { insist(seen, confirmer, record).await }
}

/// Has this very write confirmed, even if it tells a client nothing new.
async fn insist(seen: &Seen, confirmer: &Confirmer, record: &RunRecord) -> Result<(), Unavailable> {
    let (term, staged) = record.read_as;
    confirmer.confirm(term, Need::from_iter(staged)).await.map(|()| seen.see(record, true))
}

pub(crate) fn submission_key(digest: Digest) -> String {
    format!("{SUBMISSIONS}{digest}")
}

pub(crate) fn parse<T: DeserializeOwned>(key: &str, value: &[u8]) -> Result<T, Unavailable> {
    serde_json::from_slice(value)
        .map_err(|error| Unavailable::Other(format!("{key} was written by another release of Baton ({error})")))
}
