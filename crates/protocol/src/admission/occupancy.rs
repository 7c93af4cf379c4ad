//! The workers, what the admitted runs take of each, and where one more would go.
//!
//! A run is **transient** on a worker if it is small there, and will have ended within a turn. The others are **lasting**.
//! Neither kind waits for the other: a giant takes longer to fill its room than transient runs take to leave theirs, and
//! can spill for a while if they overlap.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Awaited, Capacity, Demand, Fit, Placement, Policy, WorkerRing, queue::Obstacle, readers::Readers, run::Reservation,
    speed_probes::FAST,
};
use crate::{Digest, checkpoint::RunKey, copies::Member};

/// Beside the tables that it shares, a run is taken to need this part of their size for itself.
const WORKING_DIVISOR: u64 = 8;
/// It needs so much at least, and this part of a worker, so that the number of runs there has a bound.
const LEAST_WORKING_BYTES: u64 = 1 << 20;
const MOST_RUNS: u64 = 64;
/// A run must leave as much of a worker free as its analyst then has there, up to this part. So neither large runs nor
/// one analyst's many can keep another analyst's small run out.
const HEADROOM_DIVISOR: u64 = 8;
/// No run counts for this last part of a worker. It spills if it needs more.
const SMALL_RUNS_DIVISOR: u64 = 4;
/// Against a transient run, the lasting ones count for this part of a worker at most.
const LASTING_DIVISOR: u64 = 2;
/// A run weighs so much more on its coordinator than on its other workers.
const COORDINATOR_WEIGHT: f64 = 1.5;

/// Stand for what a run leaves in the caches of these workers: its input's columns, and its prepared tables.
pub(super) fn cache_keys(demand: &Demand, placement: &[String]) -> [Digest; 2] {
    let workers = Digest::of_parts(placement);
    [workers.then(demand.data), demand.tables.then(workers)]
}

/// Runs that have the same one share their tables on a worker, even if a death has made their placements differ.
fn share_key(demand: &Demand) -> (Digest, usize) {
    (demand.tables, demand.workers)
}

/// The placement that suits a run best.
#[derive(Default)]
pub(super) struct Choice {
    pub placement: Placement,
    pub lacks_room: bool,
    /// Whether it takes more of some worker than other runs must leave free.
    pub is_large: bool,
}

/// What one more run finds on a worker.
struct Room {
    is_lacking: bool,
    is_large: bool,
    /// The bytes of the runs that were let past the promised one, and of all that count against this one.
    fullness: (u64, u64),
}

pub(super) struct Occupancy<'a> {
    /// By name.
    members: &'a [Member],
    pub fleet: Capacity,
    workers: Vec<Worker>,
    policy: Policy,
    /// What each analyst's runs take, by worker.
    analysts: BTreeMap<String, Vec<u64>>,
    /// The [`cache_keys`] of the runs that are counted.
    counted: BTreeSet<Digest>,
    /// Those runs, in the order in which they were counted.
    holders: Vec<RunKey>,
}

#[derive(Default)]
struct Worker {
    is_available: bool,
    slowness: usize,
    transient: Taken,
    lasting: Taken,
    /// The [`share_key`] of each run.
    shares: BTreeSet<(Digest, usize)>,
    /// For each run, the seconds for which it will keep the worker busy, and its weight.
    runs: Vec<(f64, f64)>,
    /// The most bytes that a run has here, and its number among the holders.
    largest: Option<(u64, usize)>,
}

/// What some runs have of a worker.
#[derive(Clone, Copy, Default)]
struct Taken {
    bytes: u64,
    /// By those of them that were let past the promised run.
    passed_bytes: u64,
    /// What the promised run will need, if it is of their kind.
    promised_bytes: u64,
}

impl<'a> Occupancy<'a> {
    /// `members` are by name.
    pub fn new(members: &'a [Member], absent: &BTreeSet<String>, slowness: &[usize], policy: Policy) -> Self {
        let worker = |(member, &slowness): (&Member, &usize)| Worker {
            is_available: !member.draining && !absent.contains(&member.name),
            slowness,
            ..Worker::default()
        };
        let workers = members.iter().zip(slowness).map(worker).collect();
        let (analysts, counted, holders) = Default::default();
        Self { members, fleet: Capacity::of_fleet(members), workers, policy, analysts, counted, holders }
    }

    /// The same workers, with no run on them.
    pub fn emptied(&self) -> Self {
        let workers = self.workers.iter().map(|&Worker { is_available, slowness, .. }| Worker {
            is_available,
            slowness,
            ..Worker::default()
        });
        let (analysts, counted, holders) = Default::default();
        Self { workers: workers.collect(), analysts, counted, holders, ..*self }
    }

    /// Counts a run against its workers. Gives for how long the runs that were counted before keep one of those busy.
    pub fn reserve(&mut self, key: &RunKey, demand: &Demand, reservation: &Reservation, has_passed: bool) -> Duration {
        let Reservation { placement, coordinator, cache_keys, awaits, .. } = reservation;
        self.counted.extend(cache_keys);
        let (positions, mut delay) = (self.positions(placement), 0.0);
        let fit = self.fit(demand, &positions);
        let seconds = if *awaits == Awaited::Processor { fit.time.as_secs_f64() } else { 0.0 };
        let mut own = self.analysts.remove(&demand.analyst).unwrap_or_else(|| vec![0; self.members.len()]);
        for position in positions {
            let is_shared = !self.workers[position].shares.insert(share_key(demand));
            let bytes = self.charge(demand, fit, is_shared, position);
            own[position] += bytes;
            let taken = self.taken_by_kind(demand, fit, position);
            taken.bytes += bytes;
            taken.passed_bytes += if has_passed { bytes } else { 0 };
            let (worker, coordinates) = (&mut self.workers[position], self.members[position].name == *coordinator);
            delay = f64::max(delay, worker.runs.iter().map(|(seconds, _)| seconds).sum());
            worker.runs.push((seconds, if coordinates { COORDINATOR_WEIGHT } else { 1.0 }));
            worker.largest = worker.largest.max(Some((bytes, self.holders.len())));
        }
        self.analysts.insert(demand.analyst.clone(), own);
        self.holders.push(key.clone());
        Duration::from_secs_f64(delay)
    }

    /// From now on runs may pass this one only if it will still fit beside them, once the earlier ones have left.
    pub fn promise(&mut self, demand: &Demand, placement: &[String]) {
        let positions = self.positions(placement);
        let fit = self.fit(demand, &positions);
        for position in positions {
            let bytes = self.charge(demand, fit, false, position);
            self.taken_by_kind(demand, fit, position).promised_bytes =
                bytes + self.members[position].table_bytes / HEADROOM_DIVISOR;
        }
    }

    /// The placement with room on which the least time is lost, by this run and by others; or else the emptiest.
    pub fn choose(
        &self,
        demand: &Demand,
        width: usize,
        readers: &Readers,
        is_cached: impl Fn(&Digest) -> bool,
    ) -> Choice {
        let is_brief = demand.on(self.fleet).is_brief;
        let readers = Vec::from_iter(readers.of(demand.data).map(|it| (self.positions(it), it.len())));
        let rate = |positions: Vec<usize>| {
            let placement = Vec::from_iter(positions.iter().map(|&position| self.members[position].name.clone()));
            let (keys, capacity) = (cache_keys(demand, &placement), self.capacity(&positions));
            let (fit, preparing) = (demand.on(capacity), capacity.time_for(demand.work.preparing).as_secs_f64());
            let is_warm = |key: &Digest| self.counted.contains(key) || is_cached(key);
            let part_here = |(others, width): &(Vec<usize>, usize)| {
                positions.iter().filter(|it| others.binary_search(it).is_ok()).count() as f64 / *width as f64
            };
            let columns = if is_warm(&keys[0]) { 1.0 } else { readers.iter().map(part_here).fold(0.0, f64::max) };
            let cold = (1.0 - columns) + f64::from(!is_warm(&keys[1]));
            // Twice the time to prepare, if all is cold, as one more copy also pushes others out of the caches.
            let (warming, seconds) = (preparing * cold, fit.time.as_secs_f64());
            let spared = if is_warm(&keys[1]) { preparing } else { 0.0 };
            let (mut choice, mut cost, mut fullness) = (Choice { placement, ..Choice::default() }, 0.0, (0, 0));
            for &position in &positions {
                let room = self.room(demand, fit, position);
                choice.lacks_room |= room.is_lacking;
                choice.is_large |= room.is_large;
                fullness = fullness.max(room.fullness);
                // Squared, as a run goes at the pace of its slowest worker.
                // A slow worker does not slow down what it is spared, and must not drive a run from its tables for that.
                let undue = spared * (self.workers[position].slowness - FAST) as f64;
                // Nor does a brief run hold longer ones up for that time. They come and go, and would drive it from one
                // cold machine to the next.
                let Worker { runs, slowness, .. } = &self.workers[position];
                let longer: f64 = runs.iter().filter(|(other, _)| is_brief && *other > seconds).map(|it| it.1).sum();
                cost += (self.cost(position, seconds, warming) - undue - spared * longer * *slowness as f64).powi(2);
            }
            ((choice.lacks_room.then_some(fullness), cost, cold), choice)
        };
        let ring = WorkerRing::new(self.members, demand);
        // Where many workers are slow, nearly every cut of the whole fleet has one. So the fast ones are also cut apart.
        let all = Vec::from_iter(0..self.workers.len());
        let fast = Vec::from_iter(all.iter().copied().filter(|&it| self.workers[it].slowness == FAST));
        let sets = if fast == all { vec![all] } else { vec![all, fast] };
        let cut = |workers| ring.placements(workers, width, |it| self.workers[it].is_available);
        let rated = sets.into_iter().flat_map(cut).map(rate);
        let best = rated.min_by(|(a, _), (b, _)| a.partial_cmp(b).expect("costs are numbers"));
        best.map(|(_, choice)| choice).unwrap_or_default()
    }

    /// Whether a run would lack room on this placement.
    pub fn lacks_room(&self, demand: &Demand, placement: &[String]) -> bool {
        let positions = self.positions(placement);
        let fit = self.fit(demand, &positions);
        positions.into_iter().any(|position| self.room(demand, fit, position).is_lacking)
    }

    fn room(&self, demand: &Demand, fit: Fit, position: usize) -> Room {
        let Worker { transient, lasting, ref shares, .. } = self.workers[position];
        let bytes = self.charge(demand, fit, shares.contains(&share_key(demand)), position);
        let all = self.members[position].table_bytes;
        let (Taken { bytes: taken_bytes, passed_bytes, promised_bytes }, other_bytes) =
            match self.is_transient(demand, fit, position) {
                true => (transient, lasting.bytes.min(all / LASTING_DIVISOR)),
                false => (lasting, 0),
            };
        let own_bytes = self.analysts.get(&demand.analyst).map_or(0, |own| own[position]);
        let headroom = (bytes + own_bytes).min(all / HEADROOM_DIVISOR);
        Room {
            is_lacking: bytes + other_bytes + u64::max(taken_bytes + headroom, passed_bytes + promised_bytes) > all,
            is_large: bytes > all / HEADROOM_DIVISOR,
            fullness: (passed_bytes, taken_bytes + other_bytes),
        }
    }

    /// Whether a run that is counted is large, and the lasting ones together have more than all of one of its workers.
    pub fn is_overbooked(&self, demand: &Demand, placement: &[String]) -> bool {
        let positions = self.positions(placement);
        let fit = self.fit(demand, &positions);
        positions
            .into_iter()
            .any(|at| self.workers[at].lasting.bytes > self.members[at].table_bytes && self.is_large(demand, fit, at))
    }

    /// The quickest of a placement, and among equals the applicant.
    pub fn coordinator_for(&self, demand: &Demand, placement: &[String], applicant: &str) -> String {
        let positions = self.positions(placement);
        let seconds = self.fit(demand, &positions).time.as_secs_f64();
        let burden =
            |at: usize| (Duration::from_secs_f64(self.cost(at, seconds, 0.0)), self.members[at].name != applicant);
        positions.into_iter().min_by_key(|&at| burden(at)).map_or(applicant, |at| &self.members[at].name).into()
    }

    /// What to tell a run that lacks room on this placement, and how long it will take there.
    pub fn shortage(&self, demand: &Demand, placement: &[String]) -> (Obstacle, Duration) {
        let positions = self.positions(placement);
        let fit @ Fit { workers, .. } = self.fit(demand, &positions);
        let charge = positions.first().map_or(0, |&first| self.charge(demand, fit, false, first));
        let bytes_each = charge.max(bytes_each(demand, workers, false));
        let largest = positions.iter().filter_map(|&position| self.workers[position].largest).max();
        let largest = largest.map(|(_, number)| self.holders[number].clone());
        (Obstacle::Memory { bytes_each, workers, largest }, fit.time)
    }

    /// For how long the runs that are counted keep the busiest worker of a placement busy.
    pub fn busy_time(&self, placement: &[String]) -> Duration {
        let seconds = |position: usize| self.workers[position].runs.iter().map(|(seconds, _)| seconds).sum();
        Duration::from_secs_f64(self.positions(placement).into_iter().map(seconds).fold(0.0, f64::max))
    }

    /// The time that goes by on a worker for a run of so many `seconds`. Of two runs, one waits for the shorter.
    fn cost(&self, position: usize, seconds: f64, warming: f64) -> f64 {
        let Worker { runs, slowness, .. } = &self.workers[position];
        let waits: f64 = runs.iter().map(|(other, weight)| seconds.min(*other) * weight).sum();
        // The first worker is mostly the scheduler, which has as much to do as for a run if the fleet is large.
        let scheduling = if position == 0 && self.members.len() >= super::CHOOSY_FROM_WORKERS { seconds } else { 0.0 };
        (seconds + warming + waits + scheduling) * *slowness as f64
    }

    /// The memory that a run counts for on one of its workers.
    fn charge(&self, demand: &Demand, fit: Fit, is_shared: bool, position: usize) -> u64 {
        let room = self.members[position].table_bytes;
        let limit = self.policy.large_runs.filter(|_| demand.bytes > self.policy.small_bytes);
        let least = room / limit.map_or(MOST_RUNS, |runs| MOST_RUNS.min((runs as u64).saturating_add(1)));
        bytes_each(demand, fit.workers, is_shared).max(least).min(room - room / SMALL_RUNS_DIVISOR)
    }

    fn is_large(&self, demand: &Demand, fit: Fit, position: usize) -> bool {
        self.charge(demand, fit, false, position) > self.members[position].table_bytes / HEADROOM_DIVISOR
    }

    fn is_transient(&self, demand: &Demand, fit: Fit, position: usize) -> bool {
        !self.is_large(demand, fit, position) && fit.ends_within(self.policy.turn)
    }

    fn taken_by_kind(&mut self, demand: &Demand, fit: Fit, position: usize) -> &mut Taken {
        let (is_transient, worker) = (self.is_transient(demand, fit, position), &mut self.workers[position]);
        if is_transient { &mut worker.transient } else { &mut worker.lasting }
    }

    fn positions(&self, placement: &[String]) -> Vec<usize> {
        placement.iter().filter_map(|name| self.members.binary_search_by(|it| it.name.cmp(name)).ok()).collect()
    }

    pub fn capacity_of(&self, placement: &[String]) -> Capacity {
        self.capacity(&self.positions(placement))
    }

    fn capacity(&self, positions: &[usize]) -> Capacity {
        Capacity::of(positions.iter().map(|&position| &self.members[position]))
    }

    fn fit(&self, demand: &Demand, positions: &[usize]) -> Fit {
        demand.on(self.capacity(positions))
    }
}

impl Demand {
    /// Whether it takes more of each worker than other runs must leave free, in a fleet of such workers. A run that does
    /// not can do little harm, even if it is admitted by a scheduler that knows of no other.
    pub fn is_large(&self, fleet_size: usize, table_bytes: u64) -> bool {
        bytes_each(self, self.workers.min(fleet_size), false) > table_bytes / HEADROOM_DIVISOR
    }
}

fn bytes_each(demand: &Demand, workers: usize, is_shared: bool) -> u64 {
    let tables = demand.bytes / workers.max(1) as u64;
    let guess = LEAST_WORKING_BYTES.max(tables / WORKING_DIVISOR).saturating_add(if is_shared { 0 } else { tables });
    // The guess goes by rows alone, and may be several times too high. One that is too low shows as a lack of room.
    demand.measured_bytes.map_or(guess, |bytes| guess.min(LEAST_WORKING_BYTES.max(bytes / workers.max(1) as u64)))
}
