//! Who must give up its place, and when.
//!
//! Whatever has memory takes turns with those that wait for it. A turn lasts several times what it costs to begin again, or
//! giants would do little but load. A brief run does not wait for that. See journal/whatever-has-a-place-takes-turns.md.

use std::time::Duration;

use super::{
    Awaited, Capacity, Demand, Fit, Horizon, Kind, Scheduler,
    occupancy::Occupancy,
    run::{Reservation, Run, State},
};
use crate::checkpoint::RunKey;

/// A turn is at least so many times as long as the run's preparation, which it may have to do again.
const WORTH_PREPARING: u32 = 4;
/// A run that has less than a turn's work left may stay for so many, as it would come back to nothing.
const TURNS_TO_END: u32 = 3;
/// A run yields only once it has saved something. One that has not, after so many turns, is no longer waited for.
const TURNS_TO_OVERSTAY: u32 = 10;
/// A brief run waits so many times its own length before another must yield.
const BRIEF_PATIENCE: u32 = 10;

/// How long a run waits for room before another must yield.
pub(super) fn patience(demand: &Demand, fit: Fit, turn: Duration) -> Duration {
    match (demand.has_priority, fit.is_brief) {
        (true, _) => Duration::ZERO,
        (false, true) => turn.min(fit.time * BRIEF_PATIENCE),
        (false, false) => turn,
    }
}

impl Reservation {
    /// Whether it has long been unable to yield: in its first epoch, or in a later one that gets nowhere.
    pub fn has_overstayed(&self, now: Duration, turn: Duration) -> bool {
        let since = if self.prepared_at.is_none() { Some(self.since) } else { self.asked_at };
        since.is_some_and(|since| now >= since + TURNS_TO_OVERSTAY * turn)
    }

    /// What it would cost to begin again. Tables that it found in the caches would be gone by then.
    fn loss(&self, capacity: Capacity) -> Duration {
        let prepared_in = self.prepared_at.unwrap_or(self.awaits_since) - self.since;
        prepared_in.max(capacity.time_for(self.preparing))
    }

    /// Whether it has had no use for its workers during a whole turn.
    fn is_idle(&self, now: Duration, turn: Duration) -> bool {
        self.awaits != Awaited::Processor && now >= self.awaits_since + turn
    }

    fn has_had_its_turn(&self, now: Duration, turn: Duration, demand: &Demand, capacity: Capacity) -> bool {
        let is_about_to_end = self.awaits == Awaited::Processor
            && demand.work.horizon == Horizon::LastIteration
            && demand.on(capacity).time < turn;
        match demand.kind {
            Kind::Run => {
                let turns = if is_about_to_end { TURNS_TO_END } else { 1 };
                self.is_idle(now, turn) || self.prepared_at.is_some_and(|at| now >= at + turns * turn)
            }
            Kind::RepeatedQuery if self.awaits != Awaited::Reader => false,
            Kind::Query | Kind::RepeatedQuery => now >= self.since + turn,
        }
    }
}

impl Scheduler {
    /// Whether the runs with priority alone leave this one no room. They yield only to their like, so others would yield in vain.
    pub(super) fn is_kept_out(
        &self,
        now: Duration,
        waiting: &Demand,
        placement: &[String],
        occupancy: &Occupancy,
    ) -> bool {
        let mut beside = None;
        for (key, run) in self.runs.iter().filter(|(_, run)| run.demand.has_priority && !waiting.has_priority) {
            if let Some(reservation) = run.reservation().filter(|it| !it.has_overstayed(now, self.policy.turn)) {
                beside.get_or_insert_with(|| occupancy.emptied()).reserve(key, &run.demand, reservation, false);
            }
        }
        beside.is_some_and(|beside| beside.lacks_room(waiting, placement))
    }

    /// Asks for room on these workers, for a run that waits. All that are idle must yield. If none is, the largest must that has
    /// had its turn, and of equals the one that has sat longest. Those that have overstayed are still asked, but no longer counted on.
    pub(super) fn ask_to_yield(&mut self, now: Duration, key: &RunKey, placement: &[String], occupancy: &Occupancy) {
        let (waiting, turn) = (&self.runs[key].demand, self.policy.turn);
        // One that has had a turn has belied its guess.
        let is_brief = self.runs[key].epoch == 1 && waiting.on(occupancy.fleet).is_brief;
        let admitted = self.runs.iter().filter_map(|(key, run)| Some((key, &run.demand, run.reservation()?)));
        let may_yield = admitted.filter(|(_, demand, _)| waiting.has_priority || !demand.has_priority);
        let (overstayed, others): (Vec<_>, Vec<_>) = may_yield.partition(|(.., it)| it.has_overstayed(now, turn));
        let own_turn = |demand: &Demand, it: &Reservation| match demand.kind {
            Kind::Run if !is_brief => turn.max(WORTH_PREPARING * it.loss(occupancy.capacity_of(&it.placement))),
            _ => turn,
        };
        let is_in_the_way = |(_, demand, it): &(&RunKey, &Demand, &Reservation)| {
            it.placement.iter().any(|name| placement.binary_search(name).is_ok())
                && it.has_had_its_turn(now, own_turn(demand, it), demand, occupancy.capacity_of(&it.placement))
        };
        let (mut asked, busy): (Vec<_>, Vec<_>) =
            others.into_iter().filter(is_in_the_way).partition(|(_, demand, it)| it.is_idle(now, own_turn(demand, it)));
        // An idle one may be unable to yield, as without the catalog. It keeps no other from being asked for long.
        if asked.iter().all(|(.., it)| it.asked_at.is_some_and(|at| now >= at + turn)) {
            asked.extend(busy.into_iter().min_by_key(|(_, demand, it)| (demand.bytes.leading_zeros(), it.since)));
        }
        asked.extend(overstayed.into_iter().filter(is_in_the_way));

        for key in Vec::from_iter(asked.into_iter().map(|(key, ..)| key.clone())) {
            if let Some(Run { state: State::Admitted(reservation), .. }) = self.runs.get_mut(&key) {
                reservation.must_yield = true;
                reservation.asked_at.get_or_insert(now);
            }
        }
    }

    /// A large run may have begun beside one that has the room, and both would spill: another scheduler has let it in, or the
    /// other was not heard of for a while. Only a run that has yet to prepare since it left the queue goes back, and none that recovers.
    pub(super) fn take_back_an_admission(&mut self, occupancy: &Occupancy) {
        let is_surplus = |run: &Run| {
            let is_new = |it: &&Reservation| it.prepared_at.is_none() && run.epoch == it.admitted_in.unwrap_or(1);
            run.reservation().filter(is_new).is_some_and(|it| occupancy.is_overbooked(&run.demand, &it.placement))
        };
        let last = self.runs.values_mut().filter(|run| is_surplus(run)).max_by_key(|run| run.arrived);
        if let Some(Run { state: State::Admitted(reservation), .. }) = last {
            reservation.must_yield = true;
        }
    }
}
