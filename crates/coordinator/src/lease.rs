//! The coordinator's hold on the run's record, for one epoch. Every write of the epoch goes through here, and through
//! the fence.

use std::{sync::Arc, time::Duration};

use baton_cluster::Entry;
use baton_protocol::{
    Epoch, Fence, Version,
    amendments::Amendments,
    checkpoint::RunKey,
    real_places::RealPlaces,
    reasons::Reason,
    record::{RunRecord, Saved},
    view::Phase,
};
use baton_scheduler::Reservation;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{CoordinatorService, given::first_amended, old_batches::OldBatches};

/// The record is written this often even if nothing is saved. That shows the coordinator alive, and shows it a pause or
/// a cancel.
pub(crate) const RENEWAL_GAP: Duration = Duration::from_millis(400);
const RETRY: Duration = Duration::from_millis(100);
/// How often other workers are asked while the catalog does not answer.
const ASKING_GAP: Duration = Duration::from_secs(2);

/// The epoch is no longer the run's own: a user has stopped the run, or another worker has taken it over.
pub(crate) struct Deposed;

pub(crate) struct Lease {
    pub service: Arc<CoordinatorService>,
    pub run: RunKey,
    pub epoch: Epoch,
    pub fence: Fence,
    /// See [`baton_protocol::record::Facts::stops_after`].
    pub stops_after: Option<Version>,
    /// Those that have been reviewed, and the first version of the state that they have changed since the epoch began.
    amendments: Mutex<(Amendments, Version)>,
    pub reservation: Arc<Reservation>,
    /// As last written, or [caught up with](Self::catch_up).
    record: Mutex<RunRecord>,
    /// When that write began. The run's time has been counted up to then.
    counted_to: Mutex<Instant>,
    /// Those of the batches that this epoch has opened. They go with every write, so before any version or error.
    pub real_places: Mutex<RealPlaces>,
    pub old_batches: OldBatches,
    /// A replay takes an epoch for each refresh. This is the checkpoint that one of them has come to, for the next.
    pub replayed: Mutex<Option<Saved>>,
    /// The worker that made the last refresh, if this one could not. It is handed from epoch to epoch.
    pub refresher: Mutex<Option<String>>,
    /// A version whose carried rows must not be put off, as the next one stops the run. It is handed from epoch to epoch.
    pub must_save: Mutex<Option<baton_protocol::Version>>,
    /// It goes with the next write.
    pub expected_end_ms: Mutex<Option<u64>>,
    /// Locked for the whole of a write, so that the coordinator's own writes do not undo each other's compare-and-swap.
    entry: tokio::sync::Mutex<Entry>,
}

impl Lease {
    /// `entry` is the coordinator's claim.
    pub fn new(service: Arc<CoordinatorService>, entry: Entry, reservation: Arc<Reservation>) -> Self {
        let record = entry.record.clone().expect("a claim is a record");
        let fence = record.coordinator.as_ref().expect("a claim names its coordinator").fence;
        Self {
            service,
            run: record.run.clone(),
            epoch: record.epoch,
            fence,
            stops_after: record.facts.stops_after,
            amendments: Mutex::new((record.amendments.clone(), Version::MAX)),
            reservation,
            expected_end_ms: Mutex::new(record.expected_end_ms),
            record: Mutex::new(record),
            counted_to: Mutex::new(Instant::now()),
            real_places: Mutex::default(),
            old_batches: OldBatches::default(),
            replayed: Mutex::default(),
            refresher: Mutex::default(),
            must_save: Mutex::default(),
            entry: entry.into(),
        }
    }

    pub fn record(&self) -> RunRecord {
        self.record.lock().clone()
    }

    /// Whether `record` may amend a version of the state up to `newest_read`, in a way that this epoch has begun without.
    /// What was made from that must not be saved.
    pub fn is_outdated_by(&self, record: &RunRecord, newest_read: Version) -> bool {
        let (reviewed, first_changed) = &*self.amendments.lock();
        record.amendments != *reviewed || *first_changed <= newest_read
    }

    /// The same for the record as last written, once it has been found out which versions its new amendments are for.
    pub async fn is_outdated(&self, newest_read: Version) -> bool {
        let ((reviewed, mut first_changed), record) = (self.amendments.lock().clone(), self.record());
        if record.amendments != reviewed {
            let found = timeout(RENEWAL_GAP, first_amended(&self.service.store, &record, &reviewed)).await;
            first_changed = first_changed.min(found.ok().and_then(Result::ok).unwrap_or(0));
            *self.amendments.lock() = (record.amendments, first_changed);
        }
        first_changed <= newest_read
    }

    /// Changes the record, if the fence is still ours, and waits for a quorum for as long as it takes. An attempt whose
    /// outcome is unknown is made again, so `change` must do no harm the second time. Every write also brings the run's
    /// time up to date, and pauses it if it has passed its quota.
    pub async fn write(&self, change: impl Fn(&mut RunRecord)) -> Result<(), Deposed> {
        let registry = &self.service.registry;
        let mut entry = self.entry.lock().await;
        let mut asked_at = Instant::now();
        loop {
            let mut record =
                entry.record.clone().filter(|record| record.is_coordinated_under(self.fence)).ok_or(Deposed)?;
            let now = Instant::now();
            if record.phase == Phase::Running {
                let counted = self.record.lock().usage.time;
                record.usage.time = counted + (now - *self.counted_to.lock());
            }
            record.real_places.add(self.real_places.lock().iter());
            record.expected_end_ms = *self.expected_end_ms.lock();
            change(&mut record);
            record.enforce(&self.service.quota);
            if let Ok(Some(written)) = registry.swap(&entry, record.clone()).await {
                self.reservation.note_priority(record.has_priority);
                *self.record.lock() = written.record.clone().unwrap_or(record);
                (*entry, *self.counted_to.lock()) = (written, now);
                return Ok(());
            }
            match registry.get(&self.run.id).await {
                Ok(current) if current.record.as_ref().is_some_and(|it| self.has_lost_a_write(it)) => {
                    return Err(Deposed);
                }
                Ok(current) => *entry = current,
                Err(_) => {
                    // Without the catalog the run is as good as paused.
                    *self.counted_to.lock() = Instant::now();
                    if asked_at.elapsed() < ASKING_GAP {
                        sleep(RETRY).await;
                        continue;
                    }
                    self.ask_others().await?;
                    asked_at = Instant::now();
                }
            }
        }
    }

    /// Reads what others have added to the record. If that fails, or the epoch is over, the next write finds out.
    pub async fn catch_up(&self) {
        let mut entry = self.entry.lock().await;
        if let Ok(current) = self.service.registry.get(&self.run.id).await
            && let Some(record) = &current.record
            && record.is_coordinated_under(self.fence)
            && !self.has_lost_a_write(record)
        {
            *self.record.lock() = record.clone();
            *entry = current;
        }
    }

    /// Whether the catalog has restarted without a write of this epoch, on which the epoch must then not build.
    fn has_lost_a_write(&self, current: &RunRecord) -> bool {
        let written = self.record.lock();
        current.read_as.0 != written.read_as.0 && (current.sequence < written.sequence || written.adds_to(current))
    }

    /// Does `work` between two epochs, and keeps others from taking the run over meanwhile. It is given up if the run is
    /// stopped or taken over all the same.
    pub async fn renewed_during<T>(&self, work: impl Future<Output = T>) -> Result<T, Deposed> {
        let renew = async {
            loop {
                sleep(RENEWAL_GAP).await;
                if let Err(deposed) = self.write(|_| {}).await {
                    return deposed;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            deposed = renew => Err(deposed),
        }
    }

    /// Returns once the run's record is confirmed. Meanwhile `note` is told why it is not. No write waits for
    /// this, so the lease is still renewed.
    pub async fn confirm(&self, note: impl Fn(Option<Reason>)) {
        while let Err(cause) = self.service.registry.confirm(&self.record()).await {
            note(Some(cause.reason()));
            sleep(RETRY).await;
        }
        note(None);
    }

    /// A coordinator that alone has lost the catalog would otherwise keep its reservation and its worker group's memory
    /// for as long as that lasts.
    async fn ask_others(&self) -> Result<(), Deposed> {
        let seen = self.service.registry.consult(&self.record()).await;
        let is_over = |seen: RunRecord| seen.age() > self.record().age() && !seen.is_coordinated_under(self.fence);
        if seen.is_some_and(is_over) { Err(Deposed) } else { Ok(()) }
    }
}
