//! One pass through the queue, in which every run that has room is admitted.
//!
//! Smaller runs could keep a large one out for ever. So one waiting run at a time has a **promise**: others pass it only
//! as far as they leave it its room, and after a turn those in its way must yield. Analysts get the promise in turns.
//! A brief run goes before all that, as it soon gives its room back; but not if the promise has long been outstanding.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Demand, Placement, Scheduler,
    crowding::Crowd,
    occupancy::{Choice, Occupancy, cache_keys},
    queue::{Obstacle, note_backlogs},
    run::{Reservation, Run, State, Wait},
};
use crate::{checkpoint::RunKey, copies::Member};

/// Brief runs go before a promise for so many turns.
const TURNS_TO_GIVE_WAY: u32 = 3;

impl Scheduler {
    /// Admits every run that can begin. `members` are by name.
    pub fn admit(&mut self, now: Duration, members: &[Member], absent: &BTreeSet<String>) {
        note_backlogs(self.runs.values_mut());
        self.promise.take_if(|(key, _)| self.runs.get(key).is_none_or(|run| run.reservation().is_some()));
        let mut order = Vec::from_iter(self.runs.keys().cloned());
        order.sort_by_cached_key(|key| {
            (!self.goes_first(now, key), !self.is_promised(key), self.runs[key].backlog, self.runs[key].arrived)
        });

        let mut occupancy = Occupancy::new(members, absent, &self.speed_probes.slowness(members), self.policy);
        order.retain(|key| !self.count_if_admitted(now, key, &mut occupancy));
        self.take_back_an_admission(&occupancy);

        let (mut place, mut queue_time, mut crowd_time) = (0, Duration::ZERO, Duration::ZERO);
        let mut crowd = self.crowd(now, members);
        // An analyst may have hundreds of runs waiting. Once one lacks room, those that are no smaller are not tried.
        let mut refused = BTreeMap::<(String, usize), (u64, Placement)>::new();
        for key in order {
            let demand = self.runs[&key].demand.clone();
            let kind = (demand.analyst.clone(), demand.workers);
            let like = refused.get(&kind).filter(|(bytes, _)| *bytes <= demand.bytes && !self.is_promised(&key));
            let (placement, obstacle) = match like {
                Some((_, placement)) => (placement.clone(), None),
                None => match self.try_to_admit(now, &key, members, &mut crowd, &mut occupancy) {
                    Ok(()) => continue,
                    Err(refusal) => refusal,
                },
            };
            let (shortage, own_time) = occupancy.shortage(&demand, &placement);
            let mut ends_in = occupancy.busy_time(&placement).min(self.policy.turn) + own_time;
            if obstacle.is_none() {
                (ends_in, queue_time) = (ends_in + queue_time, queue_time + own_time);
                refused.entry(kind).or_insert((demand.bytes, placement));
            } else if obstacle == Some(Obstacle::Crowd) {
                (ends_in, crowd_time) = (ends_in + crowd_time, crowd_time + demand.work.time_on(members.len()));
            }
            place += 1;
            let wait = Wait { place, obstacle: obstacle.unwrap_or(shortage), ends_in };
            self.runs.get_mut(&key).expect("it waits").state = State::Waiting(Some(wait));
        }
        if self.promise.is_none() && self.runs.values().any(Run::lacks_room) {
            // One that waits for tables keeps its place in line, as it may lack room by the time they are made.
            let next = self.runs.iter().filter(|(_, run)| run.wait().is_some_and(|it| it.obstacle != Obstacle::Crowd));
            self.promise =
                next.min_by_key(|(_, run)| (run.in_line_since, run.arrived)).map(|(key, _)| (key.clone(), now));
        }
    }

    /// Where a run would go if it applied now. Nothing is reserved. In a rush that is not told, as others will have come
    /// first, and the workers have better things to do than to plan for it in vain.
    pub fn foresee(&self, demand: &Demand, members: &[Member], absent: &BTreeSet<String>) -> Placement {
        if self.runs.values().filter(|run| run.demand.is_brief()).count() > members.len() {
            return Placement::new();
        }
        let mut occupancy = Occupancy::new(members, absent, &self.speed_probes.slowness(members), self.policy);
        for run in self.runs.values() {
            if let Some(Reservation { placement, coordinator, .. }) = run.reservation() {
                occupancy.reserve(&run.demand, placement, coordinator, false);
            }
        }
        let choice = occupancy.choose(demand, demand.workers, &self.readers, |key| self.cached.contains_key(key));
        if choice.lacks_room { Placement::new() } else { choice.placement }
    }

    fn is_promised(&self, key: &RunKey) -> bool {
        self.promise.as_ref().is_some_and(|(promised, _)| promised == key)
    }

    fn goes_first(&self, now: Duration, key: &RunKey) -> bool {
        let (run, turn) = (&self.runs[key], self.policy.turn);
        let is_overdue = self.promise.as_ref().is_some_and(|(_, since)| now >= *since + TURNS_TO_GIVE_WAY * turn);
        run.reservation().is_none() && run.patience(turn) < turn && (run.demand.has_priority || !is_overdue)
    }

    /// Gives whether the run is admitted.
    fn count_if_admitted(&mut self, now: Duration, key: &RunKey, occupancy: &mut Occupancy) -> bool {
        let Some(Run { demand, state: State::Admitted(reservation), .. }) = self.runs.get_mut(key) else {
            return false;
        };
        if !std::mem::take(&mut reservation.must_yield) {
            reservation.asked_at = None;
        }
        if !reservation.has_overstayed(now, self.policy.turn) {
            let has_passed = self.promise.as_ref().is_some_and(|(_, since)| reservation.since > *since);
            reservation.delay = occupancy.reserve(demand, &reservation.placement, &reservation.coordinator, has_passed);
        }
        true
    }

    /// Another scheduler may have let a large run begin beside one that has the room, and both would spill. Only a run that has
    /// yet to prepare for the first time goes back, so none does twice, and none while it recovers.
    fn take_back_an_admission(&mut self, occupancy: &Occupancy) {
        let is_surplus = |run: &Run| {
            let reservation = run.reservation().filter(|it| run.epoch == 1 && it.prepared_at.is_none());
            reservation.is_some_and(|it| occupancy.is_overbooked(&run.demand, &it.placement))
        };
        let last = self.runs.values_mut().filter(|run| is_surplus(run)).max_by_key(|run| run.arrived);
        if let Some(Run { state: State::Admitted(reservation), .. }) = last {
            reservation.must_yield = true;
        }
    }

    /// Or gives where the run would go, and what it waits for if that is not room.
    fn try_to_admit(
        &mut self,
        now: Duration,
        key: &RunKey,
        members: &[Member],
        crowd: &mut Crowd,
        occupancy: &mut Occupancy,
    ) -> Result<(), (Placement, Option<Obstacle>)> {
        // Any placement of its width will do to say how long it takes.
        let some = |width| Vec::from_iter(members.iter().take(width).map(|it| it.name.clone()));
        let width = self.width_for(now, key, crowd).map_err(|width| (some(width), Some(Obstacle::Crowd)))?;
        let run @ Run { demand, from, arrived, .. } = &self.runs[key];
        let Choice { placement, lacks_room, is_large } =
            occupancy.choose(demand, width, &self.readers, |key| self.cached.contains_key(key));
        if is_large && self.reconciliation.is_under_way(now) {
            return Err((placement, Some(Obstacle::NewScheduler)));
        } else if lacks_room {
            if self.is_promised(key) || demand.has_priority {
                occupancy.promise(demand, &placement);
            }
            if (self.is_promised(key) || self.goes_first(now, key)) && now >= *arrived + run.patience(self.policy.turn)
            {
                let has_priority = demand.has_priority;
                self.ask_to_yield(now, &placement, has_priority);
            }
            return Err((placement, None));
        }
        // One that only waits for the tables keeps its room, or all that want them would choose this one placement.
        let coordinator = occupancy.coordinator_for(demand, &placement, from);
        let has_passed = self.promise.is_some() && !self.is_promised(key);
        let delay = occupancy.reserve(demand, &placement, &coordinator, has_passed);
        if let Some(preparer) = self.preparer(now, key, &placement) {
            return Err((placement, Some(Obstacle::Preparing(preparer))));
        }
        let reservation = Reservation { delay, ..Reservation::new(now, demand, placement, coordinator) };
        if self.is_promised(key) {
            let analyst = demand.analyst.clone();
            self.runs.values_mut().filter(|run| run.demand.analyst == analyst).for_each(|run| run.in_line_since = now);
            self.promise = None;
        }
        self.join_crowd(now, key, reservation.placement.len(), crowd);
        self.runs.get_mut(key).expect("it waits").state = State::Admitted(reservation);
        Ok(())
    }

    /// The run that is making this one's tables on nearly the same workers, unless they are made or it takes too long.
    fn preparer(&self, now: Duration, key: &RunKey, placement: &[String]) -> Option<String> {
        let demand = &self.runs[key].demand;
        let is_nearly_there = |other: &[String]| {
            let common = other.iter().filter(|name| placement.binary_search(name).is_ok()).count();
            4 * common > 3 * placement.len().max(other.len())
        };
        let prepares = |it: &Reservation| {
            it.prepared_at.is_none() && now < it.since + self.policy.turn && is_nearly_there(&it.placement)
        };
        let mut alike = self.runs.iter().filter(|(_, run)| run.demand.tables == demand.tables);
        let (key, _) = alike.find(|(_, run)| run.reservation().is_some_and(prepares))?;
        let [_, tables] = cache_keys(demand, placement);
        (!self.cached.contains_key(&tables)).then(|| key.id.clone())
    }

    /// Picks the largest run on any of these workers that has had its turn, and of equals the one that has sat longest.
    /// Those that have overstayed are still asked, but no longer counted on. One with priority yields only to another.
    fn ask_to_yield(&mut self, now: Duration, placement: &[String], has_priority: bool) {
        let turn = self.policy.turn;
        let reservations = self.runs.values_mut().filter_map(|run| match &mut run.state {
            State::Admitted(reservation) => Some((&run.demand, reservation)),
            State::Waiting(_) => None,
        });
        let in_the_way = reservations.filter(|(demand, it)| {
            it.has_had_its_turn(now, turn, demand.work)
                && it.placement.iter().any(|name| placement.binary_search(name).is_ok())
        });
        let (overstayed, others): (Vec<_>, Vec<_>) = in_the_way.partition(|(_, it)| it.has_overstayed(now, turn));
        let largest = others.into_iter().min_by_key(|(demand, it)| (demand.bytes.leading_zeros(), it.since));
        // A smaller one would yield in vain.
        let largest = largest.filter(|(demand, _)| has_priority || !demand.has_priority);
        for (_, reservation) in overstayed.into_iter().chain(largest) {
            reservation.must_yield = true;
            reservation.asked_at.get_or_insert(now);
        }
    }
}
