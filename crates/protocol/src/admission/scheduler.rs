//! The scheduler's state: who has a reservation, and who waits. Time is an argument, counted from any moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Application, Demand, Outlook, Place, Policy, RENEWAL_GAP, Standing, Verdict,
    queue::note_backlogs,
    readers::Readers,
    reconciliation::Reconciliation,
    run::{Reservation, Run, State, Wait},
    speed_probes::SpeedProbes,
};
use crate::{Digest, Epoch, checkpoint::RunKey};

/// A run that is not heard of for this long may have lost its coordinator. After twice as long it is forgotten.
const LEASE: Duration = RENEWAL_GAP.saturating_mul(3);
const MAX_CACHE_KEYS: usize = 8192;
const MAX_SIZES: usize = 1024;

/// See [the module](super).
#[derive(Debug)]
pub struct Scheduler {
    pub(super) policy: Policy,
    pub(super) runs: BTreeMap<RunKey, Run>,
    /// The run that has the [promise](super::pass), and since when.
    pub(super) promise: Option<(RunKey, Duration)>,
    /// What placements have made, and probably still have in their caches; and when it was last in use.
    pub(super) cached: BTreeMap<Digest, Duration>,
    pub(super) readers: Readers,
    /// The [`Demand::measured_bytes`] of the last run with these tables, data and width.
    sizes: BTreeMap<(Digest, Digest, usize), u64>,
    /// Until when wide runs are [narrowed](super::crowding).
    pub(super) crowded_until: Duration,
    pub(super) reconciliation: Reconciliation,
    pub(super) speed_probes: SpeedProbes,
}

impl Scheduler {
    /// One that knows of no run.
    pub fn new(policy: Policy) -> Self {
        let (runs, promise, cached, readers, sizes, crowded_until, reconciliation, speed_probes) = Default::default();
        Self { policy, runs, promise, cached, readers, sizes, crowded_until, reconciliation, speed_probes }
    }

    /// Comes before [`Scheduler::hear`]. Gives whether another worker may have been the scheduler since the last call.
    /// Then no large run is admitted before [`Scheduler::expect`], for a few seconds at most.
    pub fn note_call(&mut self, now: Duration, Application { run, standing, .. }: &Application) -> bool {
        let has_waited = matches!(standing, Standing::Waiting(waited) if *waited >= RENEWAL_GAP);
        self.reconciliation.note_call(now, run, has_waited && !self.runs.contains_key(run))
    }

    /// These runs are under way or queued, by the catalog.
    pub fn expect(&mut self, holders: BTreeSet<RunKey>) {
        self.reconciliation.note_holders(holders);
    }

    /// Gives whether it is news, so that [`Scheduler::admit`] may now decide otherwise.
    pub fn hear(&mut self, now: Duration, application: Application) -> bool {
        let Application { run, epoch, from, mut demand, standing } = application;
        self.complete_size(&mut demand);
        let known = match self.runs.remove(&run) {
            Some(newer) if newer.epoch > epoch => return self.runs.insert(run, newer).is_some(),
            known => known,
        };
        let mut times = known.as_ref().map_or((now, now), |known| (known.arrived, known.in_line_since));
        let has_other_work = known.as_ref().is_none_or(|known| known.demand.ranked_work() != demand.ranked_work());
        let backlog = known.as_ref().map_or(Duration::ZERO, |known| known.backlog);
        let (state, is_news) = match (standing, known.map(|known| (known.epoch, known.state))) {
            (Standing::Waiting(_), Some((known, state))) if known == epoch => (state, false),
            (Standing::Waiting(waited), _) => {
                times = (now.saturating_sub(waited), now.saturating_sub(waited));
                (State::Waiting(None), true)
            }
            (Standing::Running { placement, is_prepared, awaits }, known) => {
                let mut reservation = Reservation::new(now, &demand, placement, from.clone());
                if let Some((_, State::Admitted(old))) = known {
                    let Reservation { placement, coordinator, cache_keys, .. } = reservation;
                    reservation = Reservation { placement, coordinator, cache_keys, ..old };
                }
                reservation.prepared_at = reservation.prepared_at.or(is_prepared.then_some(now));
                if awaits != reservation.awaits {
                    (reservation.awaits, reservation.awaits_since) = (awaits, now);
                }
                if is_prepared {
                    self.readers.note(demand.data, &reservation.placement);
                }
                let is_news =
                    is_prepared && reservation.cache_keys.map(|key| self.note_cached(now, key)).contains(&true);
                (State::Admitted(reservation), is_news)
            }
        };
        let ((arrived, in_line_since), heard_at, is_reported_silent) = (times, now, false);
        self.runs.insert(
            run,
            Run { epoch, from, demand, arrived, in_line_since, backlog, heard_at, is_reported_silent, state },
        );
        if has_other_work {
            note_backlogs(self.runs.values_mut());
        }
        is_news
    }

    /// The run has ended or is paused, or its applicant has given up.
    pub fn leave(&mut self, run: &RunKey, epoch: Epoch) {
        self.reconciliation.note_departure(run);
        if self.runs.get(run).is_some_and(|known| known.epoch <= epoch) {
            self.runs.remove(run);
        }
    }

    /// Takes note of how long the standard piece of work has lately taken a worker.
    pub fn note_speed_probe(&mut self, worker: String, speed_probe: Duration) {
        self.speed_probes.note(worker, speed_probe);
    }

    /// Forgets the runs that are long silent. Gives the ids of those that have just fallen silent.
    pub fn expire(&mut self, now: Duration) -> Vec<String> {
        self.runs.retain(|_, run| now < run.heard_at + 2 * LEASE);
        let silent = self.runs.iter_mut().filter(|(_, run)| now >= run.heard_at + LEASE);
        let news =
            silent.filter_map(|(key, run)| (!std::mem::replace(&mut run.is_reported_silent, true)).then_some(key));
        news.map(|key| key.id.clone()).collect()
    }

    /// The runs that have missed a renewal, each with its epoch. One may have ended, and said so to another scheduler.
    pub fn overdue(&self, now: Duration) -> Vec<(RunKey, Epoch)> {
        let overdue = self.runs.iter().filter(|(_, run)| now >= run.heard_at + RENEWAL_GAP * 3 / 2);
        overdue.map(|(key, run)| (key.clone(), run.epoch)).collect()
    }

    /// What to tell whoever has applied for this epoch.
    pub fn verdict(&self, application: &Application) -> Verdict {
        let run = self.runs.get(&application.run).filter(|run| run.epoch == application.epoch);
        let reservation = run.and_then(Run::reservation);
        match (&application.standing, reservation) {
            (Standing::Waiting(_), None) => Verdict::Wait,
            (Standing::Waiting(_), Some(reservation)) => {
                Verdict::Go { placement: reservation.placement.clone(), coordinator: reservation.coordinator.clone() }
            }
            (Standing::Running { .. }, _) => {
                // It inherits the rank of those that wait for its tables.
                let ranked = self.runs.values().filter(|other| other.waits_for(&application.run.id)).chain(run);
                Verdict::Stay(Outlook {
                    admitted: self.runs.values().filter_map(Run::reservation).count(),
                    must_yield: reservation.is_some_and(|reservation| reservation.must_yield),
                    backlog: ranked.map(|run| run.backlog).min().unwrap_or(application.demand.work.total()),
                    delay: reservation.map_or(Duration::ZERO, |reservation| reservation.delay),
                })
            }
        }
    }

    /// The runs that wait, or the one with this id.
    pub fn queue(&self, id: Option<&str>) -> impl Iterator<Item = Place> {
        self.runs.iter().filter(move |(key, _)| id.is_none_or(|id| key.id == id)).filter_map(|(key, run)| {
            let &Wait { place, ref obstacle, ends_in } = run.wait()?;
            let (reason, behind) = obstacle.describe(place, &self.runs);
            Some(Place { id: key.id.clone(), place, reason, behind, work: run.demand.work, ends_in })
        })
    }

    /// The workers of the run's reservation that are not in `worker_group`, which is in order.
    pub fn dropped_from(&self, run: &RunKey, worker_group: &[String]) -> Vec<String> {
        let admitted =
            self.runs.get(run).and_then(Run::reservation).into_iter().flat_map(|reservation| &reservation.placement);
        admitted.filter(|name| worker_group.binary_search(name).is_err()).cloned().collect()
    }

    /// Whether it knows of no run.
    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    /// A run that has not been measured is taken to be like the last one with its tables.
    fn complete_size(&mut self, demand: &mut Demand) {
        let key = (demand.tables, demand.data, demand.workers);
        match demand.measured_bytes {
            Some(bytes) if self.sizes.insert(key, bytes).is_none() && self.sizes.len() > MAX_SIZES => {
                self.sizes.pop_first();
            }
            Some(_) => {}
            None => demand.measured_bytes = self.sizes.get(&key).copied(),
        }
    }

    /// Gives whether that is news.
    fn note_cached(&mut self, now: Duration, key: Digest) -> bool {
        if self.cached.len() == MAX_CACHE_KEYS {
            let oldest = self.cached.iter().min_by_key(|(_, used)| **used).map(|(oldest, _)| *oldest);
            self.cached.remove(&oldest.expect("it is full"));
        }
        self.cached.insert(key, now).is_none()
    }
}
