//! The scheduler's state: who has a reservation, and who waits. Time is an argument, counted from any moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Application, CHOOSY_FROM_WORKERS, Place, Policy, RENEWAL_GAP, RETRY_GAP, Standing, Verdict,
    occupancy::{Choice, Lack, Occupancy, bytes_each, tables_on},
    queue::{Obstacle, in_turn},
    reconciliation::Reconciliation,
    run::{Reservation, Run, State, TURNS_TO_OVERSTAY},
    speed_probes::SpeedProbes,
};
use crate::{Digest, Epoch, checkpoint::RunKey, copies::Member};

/// A run that is not heard of for this long may have lost its coordinator. After twice as long it is forgotten.
const LEASE: Duration = RENEWAL_GAP.saturating_mul(3);
/// A new scheduler has heard from its predecessor's queue by then, and so can keep its order. A small run that is newer
/// still waits only for the [`Reconciliation`].
const HUSH: Duration = RENEWAL_GAP.saturating_add(Duration::from_millis(200));
/// The large runs' queue may be long, so it is gone through no more often than this, unless one of them has news.
const LARGE_GAP: Duration = Duration::from_millis(200);
const MAX_PREPARED: usize = 4096;
/// The fleet is crowded if the large runs, admitted or not, would like each worker more than so many times over.
const CROWDED: usize = 2;
/// Also if small runs are on this part of it, as a run on all workers would be forever waiting for one of those.
const ASTIR_DIVISOR: usize = 4;

/// See [the module](super).
#[derive(Debug)]
pub struct Scheduler {
    policy: Policy,
    runs: BTreeMap<RunKey, Run>,
    /// When each analyst who has a run here last had a small or a large one admitted.
    served: BTreeMap<(bool, String), Duration>,
    /// Tables that a worker group has made, and probably still has; and when they were last in use.
    prepared: BTreeMap<Digest, Duration>,
    /// When it last went from having no runs to having one.
    woke_at: Duration,
    hushed_until: Duration,
    reconciliation: Reconciliation,
    large_due_at: Duration,
    speed_probes: SpeedProbes,
}

impl Scheduler {
    /// One that knows of no run.
    pub fn new(policy: Policy) -> Self {
        let (runs, served, prepared, woke_at, hushed_until, large_due_at, speed_probes) = Default::default();
        let reconciliation = Reconciliation::default();
        Self { policy, runs, served, prepared, woke_at, hushed_until, reconciliation, large_due_at, speed_probes }
    }

    /// Comes before [`Scheduler::hear`]. Gives whether another worker may have been the scheduler since the last call.
    /// Then nothing is admitted before [`Scheduler::expect`], for a few seconds at most.
    pub fn note_call(&mut self, now: Duration, run: &RunKey) -> bool {
        self.reconciliation.note_call(now, run)
    }

    /// These runs have a reservation, by the catalog.
    pub fn expect(&mut self, holders: BTreeSet<RunKey>) {
        self.reconciliation.note_holders(holders);
    }

    /// Gives whether it is news, so that [`Scheduler::admit`] may now decide otherwise.
    pub fn hear(&mut self, now: Duration, application: Application) -> bool {
        let Application { run, epoch, from, demand, standing } = application;
        if self.runs.is_empty() {
            self.woke_at = now;
        }
        let known = match self.runs.remove(&run) {
            Some(newer) if newer.epoch > epoch => return self.runs.insert(run, newer).is_some(),
            known => known.map(|known| (known.epoch, known.state)),
        };
        // A run with a past has it from another scheduler, whose other runs have yet to call.
        if known.is_none() && !matches!(standing, Standing::Waiting(waited) if waited < RETRY_GAP) {
            self.hushed_until = self.woke_at + HUSH;
        }
        let (state, is_news) = match (standing, known) {
            (Standing::Waiting(_), Some((known, state))) if known == epoch => (state, false),
            (Standing::Waiting(waited), _) => {
                (State::Waiting { arrived: now.saturating_sub(waited), place: None }, true)
            }
            (Standing::Running { placement, is_prepared, ends_soon }, known) => {
                let old = if let Some((_, State::Admitted(reservation))) = known { Some(reservation) } else { None };
                let mut reservation = Reservation::new(now, &demand, placement, from.clone());
                if let Some(old) = old {
                    (reservation.since, reservation.prepared_at, reservation.must_yield) =
                        (old.since, old.prepared_at, old.must_yield);
                    reservation.asked_at = old.asked_at;
                    reservation.is_cold = old.is_cold || old.tables != reservation.tables;
                }
                reservation.prepared_at = reservation.prepared_at.or(is_prepared.then_some(now));
                reservation.ends_soon = ends_soon;
                let is_news = is_prepared && self.note_prepared(now, reservation.tables);
                (State::Admitted(reservation), is_news)
            }
        };
        if is_news && demand.bytes > self.policy.small_bytes {
            self.large_due_at = now;
        }
        self.runs.insert(run, Run { epoch, from, demand, heard_at: now, is_reported_silent: false, state });
        is_news
    }

    /// The run has ended or is paused, or its applicant has given up.
    pub fn leave(&mut self, run: &RunKey, epoch: Epoch) {
        self.reconciliation.note_departure(run);
        if self.runs.get(run).is_some_and(|known| known.epoch <= epoch) {
            let left = self.runs.remove(run).expect("it is known");
            if left.demand.bytes > self.policy.small_bytes {
                self.large_due_at = Duration::ZERO;
            }
        }
    }

    /// Takes note of how long the standard piece of work has lately taken a worker.
    pub fn note_speed_probe(&mut self, worker: String, speed_probe: Duration) {
        self.speed_probes.note(worker, speed_probe);
    }

    /// Forgets the runs that are long silent. Gives the ids of those that have just fallen silent.
    pub fn expire(&mut self, now: Duration) -> Vec<String> {
        self.runs.retain(|_, run| now < run.heard_at + 2 * LEASE);
        let analysts: BTreeSet<_> = self.runs.values().map(|run| &run.demand.analyst).collect();
        self.served.retain(|(_, analyst), _| analysts.contains(analyst));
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

    /// Reservations every run that can begin. `members` are by name.
    pub fn admit(&mut self, now: Duration, members: &[Member], absent: &BTreeSet<String>) {
        // No run is given a place meanwhile, as most likely it has nothing to wait for.
        if self.reconciliation.awaits_catalog(now) {
            return;
        }
        let slowness = self.speed_probes.slowness(members);
        if now >= self.large_due_at {
            self.large_due_at = now + LARGE_GAP;
            self.admit_size(now, false, Occupancy::new(members, absent, &slowness, &self.policy, false));
        }
        let mut occupancy = Occupancy::new(members, absent, &slowness, &self.policy, true);
        let large = self.runs.values().filter(|run| run.demand.bytes > self.policy.small_bytes);
        large.filter_map(Run::reservation).for_each(|reservation| {
            occupancy
                .note_large(&reservation.placement.workers, !reservation.is_cold || reservation.prepared_at.is_some())
        });
        self.admit_size(now, true, occupancy);
    }

    /// What to tell whoever has applied for this epoch.
    pub fn verdict(&self, application: &Application) -> Verdict {
        let reservation =
            self.runs.get(&application.run).filter(|run| run.epoch == application.epoch).and_then(Run::reservation);
        match (&application.standing, reservation) {
            (Standing::Waiting(_), None) => Verdict::Wait,
            (Standing::Waiting(_), Some(reservation)) => {
                Verdict::Go { placement: reservation.placement.clone(), coordinator: reservation.coordinator.clone() }
            }
            (Standing::Running { .. }, _) => Verdict::Stay {
                admitted: self.runs.values().filter_map(Run::reservation).count(),
                must_yield: reservation.is_some_and(|reservation| reservation.must_yield),
            },
        }
    }

    /// The runs that wait, or the one with this id.
    pub fn queue(&self, id: Option<&str>) -> impl Iterator<Item = Place> {
        self.runs.iter().filter(move |(key, _)| id.is_none_or(|id| key.id == id)).filter_map(|(key, run)| {
            match &run.state {
                State::Waiting { place: Some((place, obstacle)), .. } => {
                    Some(Place { id: key.id.clone(), place: *place, reason: obstacle.describe(*place) })
                }
                _ => None,
            }
        })
    }

    /// The workers of the run's reservation that are not in `worker_group`, which is in order.
    pub fn dropped_from(&self, run: &RunKey, worker_group: &[String]) -> Vec<String> {
        let admitted = self
            .runs
            .get(run)
            .and_then(Run::reservation)
            .into_iter()
            .flat_map(|reservation| &reservation.placement.workers);
        admitted.filter(|name| worker_group.binary_search(name).is_err()).cloned().collect()
    }

    /// Whether it knows of no run.
    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    /// Goes through one queue. The first run that has no room is counted as if it were admitted, so that those behind
    /// it take only what it will not need. So is any lean run that has waited for a turn, as it holds only one
    /// placement of many.
    fn admit_size(&mut self, now: Duration, is_small: bool, mut occupancy: Occupancy) {
        let Policy { small_bytes, turn, .. } = self.policy;
        let is_of_size = |run: &Run| (run.demand.bytes <= small_bytes) == is_small;
        let available = occupancy.available();
        let wanted: usize =
            self.runs.values().filter(|run| is_of_size(run)).map(|run| run.demand.workers.min(available)).sum();
        let small = self.runs.values().filter(|run| !is_of_size(run)).filter_map(Run::reservation);
        let with_small_runs: usize = small.map(|reservation| reservation.placement.workers.len()).sum();
        let is_astir = available >= CHOOSY_FROM_WORKERS && with_small_runs >= available / ASTIR_DIVISOR;
        let is_crowded = !is_small && (wanted > CROWDED * available || is_astir);
        let has_room = wanted <= available && !is_astir;
        for run in self.runs.values_mut().filter(|run| is_of_size(run)) {
            if let State::Admitted(reservation) = &mut run.state {
                if !reservation.must_yield {
                    reservation.asked_at = None;
                }
                // It comes back at its full width.
                reservation.must_yield = has_room
                    && reservation.placement.is_lean
                    && !reservation.ends_soon
                    && reservation.has_had_its_turn(now, turn);
                if !reservation.has_overstayed(now, turn) {
                    let turns = if reservation.ends_soon { TURNS_TO_OVERSTAY } else { 1 };
                    occupancy.reserve(
                        &run.demand,
                        &reservation.placement.workers,
                        &reservation.coordinator,
                        now < reservation.since + turns * turn,
                    );
                }
            }
        }
        let waiting = self.runs.iter().filter(|(_, run)| is_of_size(run));
        let waiting = waiting.filter_map(|(key, run)| Some((key.clone(), &*run.demand.analyst, run.arrived()?)));
        let order = in_turn(waiting, |analyst| self.served.get(&(is_small, analyst.into())).copied());

        let (mut ahead, mut has_reserved) = (0, false);
        let awaits_holders = self.reconciliation.awaits_holders(now);
        for key in order {
            let run = &self.runs[&key];
            let (demand, arrived) = (run.demand.clone(), run.arrived().expect("it waits"));
            let Choice { placement, lack } =
                occupancy.choose(&demand, is_crowded, |tables| self.prepared.contains_key(&tables));
            let worker_group = &placement.workers;
            let coordinator = occupancy.coordinator_for(worker_group, &run.from);
            let is_hushed = awaits_holders || (now < self.hushed_until && (!is_small || arrived < self.woke_at));
            let obstacle = match lack {
                _ if is_hushed => Some(Obstacle::NewScheduler),
                Some(Lack::Slots) => Some(Obstacle::Slots),
                Some(Lack::Memory) => Some(Obstacle::Memory {
                    bytes_each: bytes_each(&demand, worker_group.len(), false),
                    workers: worker_group.len(),
                }),
                None => self.preparer(now, tables_on(&demand, worker_group)).map(Obstacle::Preparing),
            };
            // One that only waits for the tables keeps its room, or all that want them would choose this one placement.
            let may_reserve = lack == Some(Lack::Memory) || !occupancy.has_a_slot(&demand.analyst);
            let is_overdue = placement.is_lean && now >= arrived + turn;
            if lack.is_none() || (may_reserve && (!std::mem::replace(&mut has_reserved, true) || is_overdue)) {
                occupancy.reserve(&demand, worker_group, &coordinator, true);
                if lack == Some(Lack::Memory) && now >= arrived + turn {
                    self.ask_to_yield(now, worker_group, is_of_size);
                }
            }
            let state = match obstacle {
                Some(obstacle) => {
                    ahead += 1;
                    State::Waiting { arrived, place: Some((ahead, obstacle)) }
                }
                None => {
                    self.served.insert((is_small, demand.analyst.clone()), now);
                    let reservation = Reservation::new(now, &demand, placement, coordinator);
                    State::Admitted(Reservation {
                        is_cold: !self.prepared.contains_key(&reservation.tables),
                        ..reservation
                    })
                }
            };
            self.runs.get_mut(&key).expect("it waits").state = state;
        }
    }

    /// The run that is making these tables, unless they are made or it takes too long.
    fn preparer(&self, now: Duration, tables: Digest) -> Option<String> {
        let prepares = |reservation: &Reservation| {
            reservation.tables == tables
                && reservation.prepared_at.is_none()
                && now < reservation.since + self.policy.turn
        };
        let (key, _) = self.runs.iter().find(|(_, run)| run.reservation().is_some_and(prepares))?;
        (!self.prepared.contains_key(&tables)).then(|| key.id.clone())
    }

    /// Picks the run that has sat longest on any of these workers, if it has had its turn. Those that have overstayed
    /// are still asked, but no longer counted on.
    fn ask_to_yield(&mut self, now: Duration, worker_group: &[String], is_of_size: impl Fn(&Run) -> bool) {
        let turn = self.policy.turn;
        let reservations =
            self.runs.values_mut().filter(|run| is_of_size(run)).filter_map(|run| match &mut run.state {
                State::Admitted(reservation) => Some(reservation),
                State::Waiting { .. } => None,
            });
        let in_the_way = reservations.filter(|reservation| {
            reservation.has_had_its_turn(now, turn)
                && reservation.placement.workers.iter().any(|name| worker_group.binary_search(name).is_ok())
        });
        let (overstayed, others): (Vec<_>, Vec<_>) = in_the_way.partition(|it| it.has_overstayed(now, turn));
        for reservation in overstayed.into_iter().chain(others.into_iter().min_by_key(|it| it.since)) {
            reservation.must_yield = true;
            reservation.asked_at.get_or_insert(now);
        }
    }

    /// Gives whether that is news.
    fn note_prepared(&mut self, now: Duration, tables: Digest) -> bool {
        if self.prepared.len() == MAX_PREPARED {
            let oldest = self.prepared.iter().min_by_key(|(_, used)| **used).map(|(oldest, _)| *oldest);
            self.prepared.remove(&oldest.expect("it is full"));
        }
        self.prepared.insert(tables, now).is_none()
    }
}
