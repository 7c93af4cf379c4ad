//! Works out a run's target for a given worker group, and what it would gain and cost.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{copies::Member, record::RunRecord};
use baton_runtime::Start;

use super::{
    Steering,
    pace::Stretch,
    policy::Prospect,
    shares::{Deal, Rows, Share},
    speeds,
};
use crate::{
    sharding,
    worker_group::{Width, names},
};

/// About how fast one worker gives its rows to others. In a wide run it is a sound machine's rate.
const COPY_BYTES_PER_SECOND: f64 = 500e6;

/// On a noisy fleet the newest versions promise up to this much from shares that follow speed, and the next ones give nothing.
const LEAST_RELIEF_BY_SPEED: f64 = 0.2;
/// Slow machines are left out if the loop waits for so many times longer than their work would take the others.
const WAITING_MARGIN: f64 = 4.0;
/// Whatever its share, a machine that is held still makes every version wait for its next waking moment.
const RELIEF_FROM_HELD_STILL: f64 = 0.5;
/// At most one worker in so many is left out at a time, or begins with a smaller share.
pub(super) const ODD_DIVISOR: usize = 8;

/// From so many workers on, some are always slow, and a move holds the loop up for many seconds. It is then kept small, and
/// priced by the clock. See journal/what-slow-machines-get.md.
pub(super) fn is_wide(start: &Start) -> bool {
    start.worker_group.len() >= 48
}

/// An epoch that could follow the present one.
pub(super) struct Candidate<'a> {
    /// The run's record as that epoch would have it.
    pub record: RunRecord,
    pub start: Start,
    pub rows: Rows<'a>,
    pub deal: Deal,
    pub prospect: Prospect,
    /// The workers that it does without for being slow.
    pub left_out: Vec<String>,
    /// Whether its layout follows the speeds that this run has measured.
    pub goes_by_speed: bool,
    /// The seconds for which a version keeps the slowest worker busy: now, and then.
    busiest: [f64; 2],
}

impl<'a> Steering<'a> {
    /// Shares follow measured speeds only where that alone is worth a switch. Otherwise every switch would move rows for noise.
    pub(super) fn candidate(
        &self,
        worker_group: &[Member],
        iteration: Duration,
        stretch: Option<&Stretch>,
    ) -> Candidate<'a> {
        let is_same_group = names(worker_group) == names(&self.executor.start.worker_group);
        let as_it_is = || self.with_shares(worker_group, iteration, stretch, false);
        if !is_same_group {
            return as_it_is();
        }
        let is_worth_it = |it: &Candidate| it.prospect.relief >= LEAST_RELIEF_BY_SPEED;
        let is_held_still = |name: &String| self.course.0.lock().speeds.held_still.contains(name);
        let with_all = self.with_shares(worker_group, iteration, stretch, true);
        // A smaller share spares a machine none of a version's stages and messages, and all others wait for each of those.
        let waiting = iteration.as_secs_f64() - with_all.busiest[0];
        let is_cheap = |it: &Candidate| WAITING_MARGIN * (it.busiest[1] - with_all.busiest[1]) < waiting;
        match self.without_slow_machines(worker_group).map(|rest| self.with_shares(&rest, iteration, stretch, true)) {
            Some(mut without) if without.left_out.iter().any(is_held_still) && without.prospect.may_stand_by => {
                without.prospect.relief = RELIEF_FROM_HELD_STILL.max(1.0 - without.busiest[1] / without.busiest[0]);
                without
            }
            Some(mut without) if is_worth_it(&without) && is_cheap(&without) && without.prospect.may_stand_by => {
                // The waiting is taken to shrink as the slowest worker's time does.
                without.prospect.relief = 1.0 - without.busiest[1] / without.busiest[0];
                without
            }
            _ if is_worth_it(&with_all) => with_all,
            _ => as_it_is(),
        }
    }

    /// The others must have room for their rows, and the coordinator's machine stays.
    fn without_slow_machines(&self, worker_group: &[Member]) -> Option<Vec<Member>> {
        let (lease, workers) = (self.setting.lease, worker_group.len());
        let (fleet, speeds) = (&lease.service.fleet, &self.course.0.lock().speeds);
        let least = Width::least(fleet, &lease.record(), self.setting.submission).max(workers - workers / ODD_DIVISOR);
        let mut rest = worker_group.to_vec();
        for machine in speeds.slow_machines(worker_group).into_iter().filter(|machine| *machine != fleet.me.machine) {
            if rest.iter().filter(|member| member.machine != machine).count() >= least {
                rest.retain(|member| member.machine != machine);
            }
        }
        (rest.len() < workers).then_some(rest)
    }

    fn with_shares(
        &self,
        worker_group: &[Member],
        iteration: Duration,
        stretch: Option<&Stretch>,
        goes_by_speed: bool,
    ) -> Candidate<'a> {
        let (lease, submission, present) = (self.setting.lease, self.setting.submission, &self.executor.start);
        let (service, course, before) = (&lease.service, self.course.0.lock(), lease.record());
        let speeds_of = |group: &[Member]| Vec::from_iter(group.iter().map(|member| course.speeds.of(&member.name)));
        let (mut record, speeds) = (before.clone(), speeds_of(worker_group));
        replace_leavers(&mut record.layout.homes, &before.workers, &names(worker_group));
        sharding::regroup(service, &mut record, submission, (worker_group, None));
        let parts = (goes_by_speed && is_wide(present)).then(|| {
            let usual = (before.layout.shards / before.layout.homes.len()) as f64;
            let capacities = record.layout.capacities(&record.workers);
            speeds::parts_to_keep(&speeds, &Vec::from_iter(capacities.iter().map(|&it| it as f64 / usual)))
        });
        if goes_by_speed {
            record.layout.weigh(&record.workers, parts.as_ref().unwrap_or(&speeds));
        }
        let mut start = self.setting.describe(&record, worker_group);
        if !goes_by_speed {
            start.capacities = course.first_shares.capacities(&start);
        }

        let rows = Rows::of(self.executor, &self.loop_end.split_pool);
        let deal = match &parts {
            Some(parts) => rows.relieve(worker_group, parts, &speeds),
            None => rows.deal(worker_group, &start.capacities),
        };
        let loads = |shares: Vec<Share>| Vec::from_iter(shares.into_iter().map(|share| rows.load(share)));
        let old_shares = rows.shares(present.worker_group.len(), &rows.present_deal(), &present.owners);
        let (old, ranks) = (loads(old_shares.clone()), rows.ranks_in(worker_group));
        let new = loads(rows.shares(worker_group.len(), &deal, &start.owners));
        let slowest = |loads: &[f64], speeds: &[f64]| loads.iter().zip(speeds).map(|(a, b)| a / b).fold(0.0, f64::max);
        let (old_time, new_time) = (slowest(&old, &speeds_of(&present.worker_group)), slowest(&new, &speeds));
        // Among other runs a second on the slowest worker's thread is several on the clock.
        let runs = service.executors.count() as f64;
        let relief = stretch.map_or(0.0, |it| {
            let factor = |(rank, share): (usize, &Share)| match ranks[rank] {
                Some(now) if rows.is_telling(*share) && old[rank] > 0.0 => new[now] / old[rank],
                _ => 0.0,
            };
            let by_means = it.seconds_for_all * (old_time - new_time);
            let by_versions = it.replay(&Vec::from_iter(old_shares.iter().enumerate().map(factor))).unwrap_or(by_means);
            (by_means.min(by_versions) * runs / it.iteration.as_secs_f64().max(1e-6)).min(1.0 - new_time / old_time)
        });

        let given = old.iter().zip(&ranks).map(|(load, rank)| load - rank.map_or(0.0, |rank| new[rank]));
        let mut by_machine = BTreeMap::<&str, f64>::new();
        for (Member { name, machine, .. }, given) in
            present.worker_group.iter().zip(given.clone()).filter(|_| is_wide(present))
        {
            *by_machine.entry(machine).or_default() += given.max(0.0) / course.speeds.of(name).min(1.0);
        }
        let own_bytes = self.executor.movable_bytes().iter().sum::<u64>() as f64;
        let given_bytes =
            given.chain(by_machine.into_values()).fold(0.0, f64::max) * own_bytes / old[present.coordinator].max(1e-6);
        let newcomers = worker_group.iter().filter(|member| !before.workers.contains(&member.name));
        let failures = newcomers.map(|member| member.failures.in_a_row()).max().unwrap_or(0);
        // With other shards, two sets of tables are in memory at once.
        let is_same_size = sharding::is_same_size(&record.layout, &before.layout);
        let bytes_each = submission.demand.bytes / worker_group.len().min(old.len()) as u64;
        let has_room = is_same_size || 2 * bytes_each < service.fleet.me.table_bytes;
        let may_stand_by = has_room && !present.is_tight && !present.is_frugal && !course.has_lacked_room;
        let only_copies = may_stand_by && is_same_size && failures < 2;
        // The pipeline runs empty before the new epoch, and has to fill again.
        let cost = self.start_time
            + iteration * (2 * stretch.map_or(1, |it| it.unfinished.max(1)) - 1)
            + stretch.map(|it| it.one_off).unwrap_or_default()
            + if only_copies {
                Duration::from_secs_f64(given_bytes / COPY_BYTES_PER_SECOND)
            } else {
                course.preparation
            };
        let (workers, lasted) = (worker_group.len(), Duration::ZERO);
        let prospect = Prospect { workers, failures, relief, lasted, cost, may_stand_by };
        let absent = before.workers.iter().filter(|name| goes_by_speed && !record.workers.contains(name));
        let (left_out, seconds_for_all) = (absent.cloned().collect(), stretch.map_or(0.0, |it| it.seconds_for_all));
        Candidate {
            record,
            start,
            rows,
            deal,
            prospect,
            left_out,
            goes_by_speed,
            busiest: [old_time, new_time].map(|it| it * seconds_for_all),
        }
    }
}

/// Gives each worker that joins the home of one that leaves, even if it had another. Then no third worker's shards change.
fn replace_leavers(homes: &mut [String], before: &[String], after: &[String]) {
    let leavers = before.iter().filter(|name| after.binary_search(name).is_err());
    for (leaver, joiner) in leavers.zip(after.iter().filter(|name| before.binary_search(name).is_err())) {
        for home in homes.iter_mut().filter(|home| [leaver, joiner].contains(&&**home)) {
            *home = if home == leaver { joiner } else { leaver }.clone();
        }
    }
}

#[test]
fn a_worker_that_returns_takes_the_shards_of_the_next_to_leave() {
    let names = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
    let mut homes = names("abcd");
    replace_leavers(&mut homes, &names("bcd"), &names("acd"));
    assert_eq!(homes, names("bacd"));
    replace_leavers(&mut homes, &names("acd"), &names("adx"));
    assert_eq!(homes, names("baxd"));
}
