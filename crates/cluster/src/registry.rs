//! The runs' records in the catalog.
//!
//! Nothing is handed on from a catalog that awaits its [`Recovery`], and nothing is written to it but what a
//! [`Witness`] remembers. Afterwards each record is written again, in the new term, before it is used. It then
//! supersedes whatever a witness that was absent may have.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use baton_catalog::{Catalog, Era, Revision, Unavailable};
use baton_host::Host;
use baton_protocol::{
    late_records::recovered_prefix,
    quorum::{Progress, Serial},
    record::RunRecord,
    recovery::{Term, TermNumber},
    view::Phase,
    watermark::HighWatermark,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{Fleet, Recovery, Witness, attest::Shortfall, check_in, event_log::EventLog};

const PREFIX: &str = "runs/";
const RESTORED_AT_ONCE: usize = 16;
/// In a larger fleet, a recovery would take long if every worker read every record.
const MAX_LISTING_MEMBERS: usize = 64;
/// How long a reader waits for the witnesses, and how long if they are known to be out of reach. These decide only
/// whether it is shown the newest version or an earlier one.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const LONE_READ_TIMEOUT: Duration = Duration::from_millis(100);

/// What the catalog has under one id.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    /// The record, which may be a tombstone.
    pub record: Option<RunRecord>,
    revision: Option<Revision>,
    /// The term in which it was read.
    term: TermNumber,
}

impl Entry {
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
    this: Weak<Self>,
    host: Host,
    pub(crate) catalog: Arc<dyn Catalog>,
    pub(crate) fleet: Arc<Fleet>,
    /// The records that this worker has seen, and those on its disk.
    pub witness: Arc<Witness>,
    /// Whether the catalog can be believed.
    pub recovery: Arc<Recovery>,
    /// For each run whose last write the catalog has refused, the revision that it was to replace, and why.
    refusals: Mutex<BTreeMap<String, (Revision, Unavailable)>>,
}

impl Registry {
    pub(crate) fn new(host: Host, catalog: Arc<dyn Catalog>, fleet: Arc<Fleet>) -> Arc<Self> {
        let witness = Arc::new(Witness::new(host.clone(), fleet.clone(), catalog.clone()));
        let (event_log, refusals) = Default::default();
        Arc::new_cyclic(|this| Self {
            event_log,
            this: this.clone(),
            recovery: Recovery::new(host.clone(), catalog.clone(), fleet.clone(), witness.clone()),
            host,
            catalog,
            fleet,
            witness,
            refusals,
        })
    }

    /// A linearizable read. Before a client is told of it, see [`Registry::confirm`].
    pub async fn get(&self, id: &str) -> Result<Entry, Unavailable> {
        loop {
            let trust = self.recovery.trust().await?;
            let entry = self.restore(id, &trust.term).await?;
            if self.catalog.era() != trust.era {
                continue;
            }
            match &entry.record {
                // The term is then read again. If it is still an earlier one, another begins, past the record's.
                Some(record) if record.term > entry.term => self.witness.state.raise_promise(record.term),
                Some(record) if record.term < entry.term => drop(self.swap(&entry, record.clone()).await?),
                record => {
                    record.iter().for_each(|record| self.witness.see(record.clone()));
                    return Ok(entry);
                }
            }
        }
    }

    /// Returns once two machines have fsynced `record`, after which no restart of the catalog can take it back, and its
    /// watermark says so.
    pub async fn confirm(&self, record: &RunRecord) -> Result<(), Unavailable> {
        // A second machine may just have joined.
        if self.witness.is_alone() {
            self.fleet.refresh().await?;
        }
        self.replicate(record).await?;
        self.witness.watermarks.raise(record).await
    }

    /// For a client that only reads: how much of the record may be shown. If no two witnesses take the
    /// record soon, that is the run's watermark. So a run can say why it has paused, and the last machine can give its rows.
    pub async fn visible(&self, record: &RunRecord) -> Result<HighWatermark, Unavailable> {
        let time_limit = if self.witness.is_alone() { LONE_READ_TIMEOUT } else { READ_TIMEOUT };
        let refusal = match timeout(time_limit, self.replicate(record)).await {
            Ok(Ok(())) => match self.witness.watermarks.raise(record).await {
                Ok(()) => return Ok(HighWatermark::at(record)),
                Err(error) if error.is_refusal() => Some(error),
                Err(error) => return Err(error),
            },
            Ok(Err(Shortfall::Outdated)) => return Err(restarted()),
            _ => None,
        };
        // One that is alone may only be cut off, from witnesses that are about to raise the watermark.
        let lacks_witnesses =
            self.witness.are_lacking() && (!self.witness.is_alone() || self.fleet.is_known_outage().await);
        let watermark = self.witness.watermarks.read(&record.run.id).await?;
        if self.term() != Some(record.term) {
            return Err(restarted());
        }
        let explained = |watermark: HighWatermark| watermark.explained(lacks_witnesses);
        let obstacle =
            || refusal.unwrap_or_else(|| Unavailable(explained(HighWatermark::at(record)).reason("a version")));
        HighWatermark::visible(watermark, record, record.term).map(explained).ok_or_else(obstacle)
    }

    /// Whether [`Registry::visible`] is known to give all of the record. This calls no one.
    pub fn is_all_visible(&self, record: &RunRecord) -> bool {
        self.witness.watermarks.known(&record.run.id).is_some_and(|known| known.has_all_of(record))
    }

    /// Whether the fleet is so small that each worker may read every record when it starts, and in a recovery.
    pub(crate) fn lists_all_records(&self) -> bool {
        self.fleet.size() <= MAX_LISTING_MEMBERS
    }

    /// This worker's part in a recovery: it refuses earlier terms from now on, and writes to the catalog whatever that
    /// lacks. In a large fleet most write only what they have on disk.
    pub(crate) async fn promise(&self, term: &Term, cutoff: Serial) -> Result<Progress, Unavailable> {
        let state = &self.witness.state;
        if state.peek(|state| state.promised).await > term.number {
            return Err(restarted());
        }
        state.raise_promise(term.number);
        // Or else a later recovery could take a lower number, and a stray record of this term would supersede all of its
        // work. A full disk must not stop the fleet, so the others' disks then have to do.
        let _ = state.update(|_| {}).await;
        let progress = self.witness.progress();
        check_in::withdraw(self).await?;
        let gives_all = self.lists_all_records() || progress.gives_all(cutoff);
        if state.peek(|state| !state.revoked.is_empty()).await {
            crate::revocations::exchange(&*self.catalog, state).await?;
        }
        let ids = if gives_all { self.compare().await?.1 } else { self.witness.kept_ids().await };
        let restores = Vec::from_iter(ids.iter().map(|id| self.restore(id, term)));
        stream::iter(restores).buffer_unordered(RESTORED_AT_ONCE).try_for_each(async |_| Ok(())).await?;
        Ok(progress)
    }

    /// Sees the catalog's record of each id that is on this worker's disk, which shows the ones there that are late.
    pub(crate) async fn compare_kept(&self, term: &Term) -> Result<(), Unavailable> {
        if self.lists_all_records() {
            return self.list().await.map(drop);
        }
        for id in self.witness.kept_ids().await {
            self.restore(&id, term).await?.record.into_iter().for_each(|record| self.witness.see(record));
        }
        Ok(())
    }

    /// The runs that may have had this id, and have returned under [recovered ones](RunRecord::recovered_id).
    pub(crate) async fn list_recovered(&self, id: &str) -> Result<Vec<RunRecord>, Unavailable> {
        self.list_prefixed(&recovered_prefix(id)).await
    }

    /// The records of the ids that begin so.
    pub async fn list_prefixed(&self, prefix: &str) -> Result<Vec<RunRecord>, Unavailable> {
        let trust = self.recovery.trust().await?;
        let found = self.catalog.list(&format!("{PREFIX}{prefix}")).await?;
        if self.catalog.era() != trust.era {
            return Err(restarted());
        }
        let records: Vec<RunRecord> = found.iter().map(parse).collect::<Result<_, _>>()?;
        records.iter().for_each(|record| self.witness.see(record.clone()));
        Ok(records)
    }

    /// Reads a record, having first put this worker's in its place if that supersedes it.
    async fn restore(&self, id: &str, term: &Term) -> Result<Entry, Unavailable> {
        let key = format!("{PREFIX}{id}");
        loop {
            // Only what was seen before the read began proves anything about the catalog.
            let seen = self.witness.recall(id).await;
            let era = self.catalog.era();
            let found = self.catalog.get(&key).await?;
            let record = found.as_ref().map(parse).transpose()?;
            let entry = Entry { record, revision: found.map(|found| found.revision), term: term.number };
            let Some(seen) = seen.filter(|seen| seen.supersedes(entry.record.as_ref())) else { return Ok(entry) };
            if self.catalog.era() != era {
                continue;
            } else if era.incarnation != term.incarnation {
                return Ok(entry);
            }
            entry.record.iter().for_each(|found| self.witness.late_records.compare(found, &seen));
            tracing::warn!(run = id, "the catalog has gone back in time; bringing it forward");
            // Its coordinator may have saved more than this, and must not build on that.
            self.write(entry.revision, &RunRecord { coordinator: None, acknowledged: 0, ..seen }).await?;
        }
    }

    /// All records, those of deleted runs too.
    pub async fn list(&self) -> Result<Vec<RunRecord>, Unavailable> {
        let (mut records, behind) = loop {
            let trust = self.recovery.trust().await?;
            let compared = self.compare().await?;
            if self.catalog.era() == trust.era {
                break compared;
            }
        };
        let gets = Vec::from_iter(behind.iter().map(|id| self.get(id)));
        let entries: Vec<Entry> = stream::iter(gets).buffer_unordered(RESTORED_AT_ONCE).try_collect().await?;
        records.extend(entries.into_iter().filter_map(|entry| entry.record).map(by_id));
        if !self.witness.has_seen_all() {
            self.witness.watermarks.read_all().await?;
        }
        self.witness.see_all(records.values());
        Ok(records.into_values().collect())
    }

    /// The catalog's records, and the ids of which this worker has seen something that supersedes them.
    async fn compare(&self) -> Result<(BTreeMap<String, RunRecord>, Vec<String>), Unavailable> {
        let mut seen = self.witness.recall_all().await;
        let records = self.listed().await?;
        seen.retain(|id, seen| seen.supersedes(records.get(id)));
        let mut behind = Vec::from_iter(seen.into_keys());
        // After a loss of the catalog every worker is here. Each begins elsewhere, so that they share the writes.
        if !behind.is_empty() {
            let first = self.host.runtime.random() as usize % behind.len();
            behind.rotate_left(first);
        }
        Ok((records, behind))
    }

    /// Whether [`Registry::list`] leaves out no record, such as one of another release.
    pub(crate) async fn can_read_all(&self) -> Result<bool, Unavailable> {
        Ok(self.catalog.list(PREFIX).await?.iter().all(|found| parse::<RunRecord>(found).is_ok()))
    }

    async fn listed(&self) -> Result<BTreeMap<String, RunRecord>, Unavailable> {
        Ok(self.catalog.list(PREFIX).await?.iter().filter_map(|found| parse(found).ok()).map(by_id).collect())
    }

    /// Replaces what `entry` holds, unless someone else has written since it was read.
    pub async fn swap(&self, entry: &Entry, mut record: RunRecord) -> Result<Option<Entry>, Unavailable> {
        if record.orders != entry.orders() {
            record.ordered_in = entry.term;
        }
        record.date_changes(entry.live(), self.host.now_ms());
        self.put_back(entry, record).await
    }

    /// The same, but the record's last order keeps its term. Or else one that was missed would hide later ones that were too.
    pub(crate) async fn put_back(&self, entry: &Entry, mut record: RunRecord) -> Result<Option<Entry>, Unavailable> {
        let trust = self.recovery.trust().await?;
        if trust.term.number != entry.term {
            return Ok(None);
        }
        (record.term, record.sequence, record.acknowledged) = (entry.term, record.sequence + 1, 0);
        let Some(revision) = self.write(entry.revision, &record).await? else { return Ok(None) };
        if self.catalog.era() != trust.era {
            return Err(restarted());
        }
        self.event_log.note(entry.record.as_ref(), &record);
        self.witness.see(record.clone());
        // So that the witnesses have it by the time that a client asks, or if none does. What a coordinator is about to
        // save waits for them too.
        if entry.record.as_ref().is_none_or(|old| !old.has_gist_of(&record) || old.epoch != record.epoch) {
            let (this, record) = (self.this.clone(), record.clone());
            self.host.spawn(async move {
                if let Some(this) = this.upgrade()
                    && this.replicate(&record).await.is_ok()
                {
                    let _ = this.witness.watermarks.raise(&record).await;
                }
            });
        }
        Ok(Some(Entry { record: Some(record), revision: Some(revision), term: entry.term }))
    }

    async fn write(&self, revision: Option<Revision>, record: &RunRecord) -> Result<Option<Revision>, Unavailable> {
        let value = serde_json::to_vec(record).expect("a record is plain data");
        let outcome = self.catalog.swap(&format!("{PREFIX}{}", record.run.id), revision, value.into()).await;
        match (&outcome, revision) {
            (Err(error), Some(revision)) if error.is_refusal() => {
                self.refusals.lock().insert(record.run.id.clone(), (revision, error.clone()));
            }
            (Ok(_), _) => drop(self.refusals.lock().remove(&record.run.id)),
            _ => {}
        }
        outcome
    }

    /// The entry's record, paused if the catalog has refused this worker's write to it and taken no other since. That
    /// is the one reason for a wait that cannot be written into the record.
    pub fn with_refusal(&self, entry: &Entry, record: &RunRecord) -> RunRecord {
        let mut record = record.clone();
        if let Some((revision, refusal)) = self.refusals.lock().get(&record.run.id)
            && entry.revision == Some(*revision)
        {
            record.report(Phase::Paused, Some(refusal.to_string()));
        }
        record
    }

    /// A witness still has the live run in one of its two files, or in both if it was away for the delete. These are all the
    /// tombstones, as just listed.
    pub fn note_deletes(&self, tombstones: &[RunRecord]) {
        let missed = Vec::from_iter(tombstones.iter().filter(|record| self.witness.keeps_older(record)).cloned());
        let witness = self.witness.clone();
        self.host.spawn(async move {
            for tombstone in missed {
                if witness.keep(tombstone.clone()).await {
                    witness.keep_twice(tombstone).await;
                }
            }
        });
    }

    /// The term that this worker goes by, unless it knows that the catalog has restarted since.
    pub fn term(&self) -> Option<TermNumber> {
        self.recovery.trusted().map(|trust| trust.term.number)
    }

    /// See [`Catalog::era`].
    pub(crate) fn era(&self) -> Era {
        self.catalog.era()
    }
}

fn by_id(record: RunRecord) -> (String, RunRecord) {
    (record.run.id.clone(), record)
}

pub(crate) fn restarted() -> Unavailable {
    Unavailable("the catalog has just restarted; ask again".into())
}

pub(crate) fn parse<T: DeserializeOwned>(entry: &baton_catalog::Entry) -> Result<T, Unavailable> {
    let unreadable = |error| Unavailable(format!("{} was written by another release of Baton ({error})", entry.key));
    serde_json::from_slice(&entry.value).map_err(unreadable)
}
