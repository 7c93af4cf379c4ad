//! While many wide runs of a few seconds want the fleet, they are made narrower, and only so many go at once.
//!
//! A run's usual width is the one at which it ends soonest alone, where its workers mostly wait for each other. Once such runs
//! overlap, each step of each waits for the busiest of its workers, all fill the network, and each death costs most of them an
//! epoch. At about half of that width they have workers to themselves, and use them better. See journal/widths-under-load.md.

use std::time::Duration;

use super::{
    CHOOSY_FROM_WORKERS, Capacity, Demand, Scheduler,
    placements::machine_width,
    queue::Obstacle,
    run::{Run, State},
};
use crate::{checkpoint::RunKey, copies::Member};

/// The fleet is crowded once such runs want more than this part of it.
const CROWDED_PART: f64 = 0.75;
/// Two runs fill each other's gaps, so it takes this many beside the new one.
const LEAST_RIVALS: usize = 2;
/// It stays so for this many turns. Runs share their tables only at one width, so that should seldom change.
const CROWDED_TURNS: u32 = 2;
/// A run keeps at most this part of its workers.
const KEPT_PART: f64 = 0.6;
/// Together they get so many times the fleet.
const MOST_DEPTH: f64 = 1.5;
/// One that is admitted counts for so many turns, however slow a crowd makes it seem. A longer one has been misjudged.
const COUNTED_TURNS: u32 = 4;

/// How the fleet is cut for narrowed runs.
struct Ladder {
    workers: usize,
    machine_width: usize,
}

impl Ladder {
    fn of(members: &[Member]) -> Self {
        let workers = members.iter().filter(|it| !it.has_left()).count();
        Self { workers, machine_width: machine_width(members).unwrap_or(1) }
    }

    fn width(&self, demand: &Demand) -> Option<usize> {
        let most = (demand.workers.min(self.workers) as f64 * KEPT_PART) as usize;
        let part = (1..usize::BITS).map(|halvings| self.workers >> halvings).find(|&part| part <= most)?;
        Some(part - part % self.machine_width).filter(|&width| demand.may_narrow && width >= CHOOSY_FROM_WORKERS)
    }
}

impl Demand {
    /// How many workers it gets in a crowded fleet, if that is fewer. It is a half of the fleet, or a quarter and so on, in whole
    /// machines. So the placements of runs that differ a little are the same or apart.
    pub fn width_in_a_crowd(&self, members: &[Member]) -> Option<usize> {
        Ladder::of(members).width(self)
    }
}

/// The runs that may be narrowed, during one pass through the queue.
pub(super) struct Crowd {
    ladder: Ladder,
    fleet: Capacity,
    least_table_bytes: u64,
    turn: Duration,
    /// The width of each that is admitted.
    admitted: Vec<usize>,
    /// The one that has been in line longest, if that is a turn. No shorter one passes it.
    overdue: Option<RunKey>,
}

impl Crowd {
    /// The narrow width of a run that would be small on so many workers, and end within so many `turns` there.
    fn width(&self, demand: &Demand, turns: u32) -> Option<usize> {
        let is_light = |&width: &usize| {
            demand.on(self.fleet.part(width)).ends_within(turns * self.turn)
                && !demand.is_large(width, self.least_table_bytes)
        };
        self.ladder.width(demand).filter(is_light)
    }

    /// A run that has had an epoch has its shards, and keeps its width.
    fn width_of_new(&self, run: &Run) -> Option<usize> {
        self.width(&run.demand, 1).filter(|_| run.epoch == 1 && !run.demand.has_priority)
    }
}

impl Scheduler {
    pub(super) fn crowd(&self, now: Duration, members: &[Member]) -> Crowd {
        let (ladder, turn) = (Ladder::of(members), self.policy.turn);
        let least_table_bytes = members.iter().map(|it| it.table_bytes).min().unwrap_or(0);
        let fleet = Capacity::of_fleet(members);
        let mut crowd = Crowd { ladder, fleet, least_table_bytes, turn, admitted: Vec::new(), overdue: None };
        let width = |run: &Run| {
            let reservation = run.reservation().filter(|it| now < it.since + COUNTED_TURNS * turn)?;
            crowd.width(&run.demand, COUNTED_TURNS).map(|_| reservation.placement.len())
        };
        crowd.admitted = self.runs.values().filter_map(width).collect();
        let is_overdue = |run: &Run| {
            matches!(&run.state, State::Waiting(Some(wait)) if wait.obstacle == Obstacle::Crowd)
                && now >= run.in_line_since + turn
                && crowd.width_of_new(run).is_some()
        };
        let overdue = self.runs.iter().filter(|(_, run)| is_overdue(run));
        crowd.overdue = overdue.min_by_key(|(_, run)| (run.in_line_since, run.arrived)).map(|(key, _)| key.clone());
        crowd
    }

    /// The width to try for a run that waits. It is an error if the run must wait for others of the `crowd` to end.
    pub(super) fn width_for(&mut self, now: Duration, key: &RunKey, crowd: &Crowd) -> Result<usize, usize> {
        let (run, fleet) = (&self.runs[key], crowd.ladder.workers);
        let Some(narrow) = crowd.width_of_new(run) else { return Ok(run.demand.workers) };
        let (rivals, taken) = (crowd.admitted.len(), crowd.admitted.iter().sum::<usize>());
        if rivals >= LEAST_RIVALS && (taken + run.demand.workers.min(fleet)) as f64 > CROWDED_PART * fleet as f64 {
            self.crowded_until = now + CROWDED_TURNS * crowd.turn;
        }
        let is_full = rivals > LEAST_RIVALS && (taken + narrow) as f64 > MOST_DEPTH * fleet as f64;
        if is_full || crowd.overdue.as_ref().is_some_and(|overdue| overdue != key) {
            return Err(narrow);
        }
        Ok(if now < self.crowded_until && rivals > 0 { narrow } else { run.demand.workers })
    }

    /// Counts a run that has just been admitted on so many workers. If it was overdue, its analyst goes to the end of the line.
    pub(super) fn join_crowd(&mut self, now: Duration, key: &RunKey, width: usize, crowd: &mut Crowd) {
        let demand = &self.runs[key].demand;
        crowd.admitted.extend(crowd.width(demand, COUNTED_TURNS).map(|_| width));
        if crowd.overdue.take_if(|overdue| overdue == key).is_some() {
            let analyst = demand.analyst.clone();
            let is_alike = |run: &&mut Run| run.demand.analyst == analyst && crowd.width_of_new(run).is_some();
            self.runs.values_mut().filter(is_alike).for_each(|run| run.in_line_since = now);
        }
    }
}
