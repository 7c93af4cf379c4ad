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
    Capacity, Demand, Placement, Scheduler,
    crowding::Crowd,
    occupancy::{Choice, Occupancy, cache_keys},
    queue::{Obstacle, note_backlogs},
    run::{Reservation, Run, State, Wait},
    turns::patience,
};
use crate::{Digest, checkpoint::RunKey, copies::Member};

/// Brief runs go before a promise for so many turns.
const TURNS_TO_GIVE_WAY: u32 = 3;

impl Scheduler {
    /// Admits every run that can begin. `members` are by name.
    pub fn admit(&mut self, now: Duration, members: &[Member], absent: &BTreeSet<String>) {
        note_backlogs(self.runs.values_mut());
        self.promise.take_if(|(key, _)| self.runs.get(key).is_none_or(|run| run.reservation().is_some()));
        let mut occupancy = Occupancy::new(members, absent, &self.speed_probes.slowness(members), self.policy);
        let mut order = Vec::from_iter(self.runs.keys().cloned());
        order.sort_by_cached_key(|key| {
            (
                !self.goes_first(now, key, occupancy.fleet),
                !self.is_promised(key),
                self.runs[key].backlog,
                self.runs[key].arrived,
            )
        });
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
                (ends_in, crowd_time) =
                    (ends_in + crowd_time, crowd_time + occupancy.fleet.time_for(demand.work.total()));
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
        let fleet = Capacity::of_fleet(members);
        if self.runs.values().filter(|run| run.demand.on(fleet).is_brief).count() > members.len() {
            return Placement::new();
        }
        let mut occupancy = Occupancy::new(members, absent, &self.speed_probes.slowness(members), self.policy);
        for (key, run) in &self.runs {
            if let Some(reservation) = run.reservation() {
                occupancy.reserve(key, &run.demand, reservation, false);
            }
        }
        let choice = occupancy.choose(demand, demand.workers, &self.readers, |key| self.cached.contains_key(key));
        if choice.lacks_room { Placement::new() } else { choice.placement }
    }

    fn is_promised(&self, key: &RunKey) -> bool {
        self.promise.as_ref().is_some_and(|(promised, _)| promised == key)
    }

    fn goes_first(&self, now: Duration, key: &RunKey, fleet: Capacity) -> bool {
        let (run, turn) = (&self.runs[key], self.policy.turn);
        let is_overdue = self.promise.as_ref().is_some_and(|(_, since)| now >= *since + TURNS_TO_GIVE_WAY * turn);
        // One that has had a turn has belied its guess, and would pass the run that it has just made way for.
        let is_brief = run.epoch == 1 && run.demand.on(fleet).is_brief;
        run.reservation().is_none() && (run.demand.has_priority || (is_brief && !is_overdue))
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
            // One with priority will not make way either.
            let has_passed =
                self.promise.as_ref().is_some_and(|(_, since)| reservation.since > *since || demand.has_priority);
            reservation.delay = occupancy.reserve(key, demand, reservation, has_passed);
        }
        true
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
        let &Run { ref demand, ref from, arrived, epoch, .. } = &self.runs[key];
        let Choice { placement, lacks_room, is_large } =
            occupancy.choose(demand, width, &self.readers, |key| self.cached.contains_key(key));
        if is_large && self.reconciliation.is_under_way(now) {
            return Err((placement, Some(Obstacle::NewScheduler)));
        } else if lacks_room && self.is_kept_out(now, demand, &placement, occupancy) {
            // Room that was kept for it would be of no use to anyone.
            self.promise.take_if(|(promised, _)| promised == key);
            self.runs.get_mut(key).expect("it waits").in_line_since = now;
            return Err((placement, None));
        } else if lacks_room {
            if self.is_promised(key) || demand.has_priority {
                occupancy.promise(demand, &placement);
            }
            let is_next = self.is_promised(key) || self.goes_first(now, key, occupancy.fleet);
            if is_next && now >= arrived + patience(demand, demand.on(occupancy.fleet), self.policy.turn) {
                self.ask_to_yield(now, key, &placement, occupancy);
            }
            return Err((placement, None));
        }
        // One that only waits for the tables keeps its room, or all that want them would choose this one placement.
        let coordinator = occupancy.coordinator_for(demand, &placement, from);
        let has_passed = self.promise.is_some() && !self.is_promised(key);
        let mut reservation =
            Reservation { admitted_in: Some(epoch), ..Reservation::new(now, demand, placement, coordinator) };
        reservation.delay = occupancy.reserve(key, demand, &reservation, has_passed);
        if let Some(preparer) = self.preparer(now, key, &reservation.placement) {
            return Err((reservation.placement, Some(Obstacle::Preparing(preparer))));
        }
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
        // All runs whose loops read no prepared table have this digest. They can only share their input's columns.
        let is_alike = |other: &Demand| {
            other.tables == demand.tables && (other.data == demand.data || demand.tables != Digest::of_parts([""; 0]))
        };
        let mut alike = self.runs.iter().filter(|(_, run)| is_alike(&run.demand));
        let (key, _) = alike.find(|(_, run)| run.reservation().is_some_and(prepares))?;
        let [_, tables] = cache_keys(demand, placement);
        (!self.cached.contains_key(&tables)).then(|| key.id.clone())
    }
}
