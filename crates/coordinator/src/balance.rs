//! Shares pieces of input out among workers.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use baton_protocol::Rank;

/// A share that is larger than fair by this part is even enough.
const EVEN_DIVISOR: u128 = 32;

/// A piece of work.
#[derive(Clone, Debug)]
pub(crate) struct Job {
    /// Its size, in any unit.
    pub weight: u64,
    /// The workers that have done it before, and still have the result.
    pub holders: Vec<Rank>,
}

/// How many eighths more than its fair share a worker may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slack(u8);

impl Slack {
    /// For rows that the loop works on in every iteration.
    pub const SMALL: Self = Self(1);
    /// For rows that are only read once, which is quicker for a holder than for anyone else.
    pub const LARGE: Self = Self(4);

    /// For rows that the loop would have to wait for: up to twice a fair share, if a worker's memory holds so many.
    pub fn fitting(shares: f64) -> Self {
        Self(((shares - 1.0) * 8.0).clamp(1.0, 8.0) as u8)
    }

    /// A holder is given another job while it has less than this.
    pub fn added_to(self, fair_share: u128) -> u128 {
        fair_share + fair_share * u128::from(self.0) / 8
    }
}

/// The ranks of the workers on these machines: first one of each machine, then another. The workers of a machine share its link,
/// so work that only a few workers get must not all go to the first few by name.
pub(crate) fn across_machines<'a>(machines: impl Iterator<Item = &'a str>) -> Vec<Rank> {
    let mut seen = BTreeMap::<&str, usize>::new();
    let turn = |(rank, machine)| (*seen.entry(machine).and_modify(|turn| *turn += 1).or_default(), rank);
    BTreeSet::from_iter(machines.enumerate().map(turn)).into_iter().map(|(_, rank)| rank).collect()
}

/// The worker for each job, so that their shares are about in proportion to their `capacities`. A job stays with a
/// holder as long as the `slack` allows. Everyone waits for whoever has the most to read, so the others are spread over
/// all workers with room, and not only over those that have the least. Equal workers take turns in this `order`.
pub(crate) fn balance(jobs: &[Job], (capacities, order): (&[u64], &[Rank]), slack: Slack) -> Vec<Rank> {
    let burden = |job: usize, capacity: u64| burden(jobs[job].weight, capacity);
    let all_capacity = capacities.iter().sum();
    let most = slack.added_to((0..jobs.len()).map(|job| burden(job, all_capacity)).sum());
    let (mut loads, mut chosen) = (vec![0; capacities.len()], vec![None; jobs.len()]);

    // A job with several holders can still go to another when one of them is full. The heaviest comes last, so a
    // worker keeps all that it took while it had room.
    let mut held = Vec::from_iter((0..jobs.len()).filter(|&job| !jobs[job].holders.is_empty()));
    held.sort_by_key(|&job| (jobs[job].holders.len(), jobs[job].weight));
    for job in held {
        let holder = jobs[job].holders.iter().copied().min_by_key(|&holder| loads[holder]);
        chosen[job] = holder.filter(|&holder| loads[holder] < most);
        chosen[job].inspect(|&holder| loads[holder] += burden(job, capacities[holder]));
    }

    let mut heaviest_first = Vec::from_iter((0..jobs.len()).filter(|&job| chosen[job].is_none()));
    heaviest_first.sort_by_key(|&job| Reverse(jobs[job].weight));
    // A worker that has once lacked room comes after all others, and then by its load alone.
    const FULL: u128 = u128::MAX;
    let mut idlest: BinaryHeap<_> =
        order.iter().enumerate().map(|(place, &rank)| Reverse((0, loads[rank], place, rank))).collect();
    for job in heaviest_first {
        while chosen[job].is_none() {
            let Reverse((turn, load, _, worker)) = &mut *idlest.peek_mut().expect("an epoch has workers");
            let burden = burden(job, capacities[*worker]);
            if *turn != FULL && *load + burden > most {
                *turn = FULL;
                continue;
            }
            (*turn, *load) = (turn.saturating_add(burden), *load + burden);
            chosen[job] = Some(*worker);
        }
    }
    chosen.into_iter().flatten().collect()
}

/// The same where no one waits: shares become even, and as little changes hands as that allows. Each job has a weight, and
/// an owner unless that is leaving. If giving is dear, the others give nothing away just because some leave.
pub(crate) fn even_out(jobs: &[(u64, Option<Rank>)], capacities: &[u64], is_giving_dear: bool) -> Vec<Rank> {
    let all_capacity = capacities.iter().sum();
    let fair: u128 = jobs.iter().map(|&(weight, _)| burden(weight, all_capacity)).sum();
    let (mut loads, mut own) = (vec![0; capacities.len()], vec![Vec::new(); capacities.len()]);
    let mut chosen = Vec::from_iter(jobs.iter().map(|&(_, owner)| owner.unwrap_or(0)));
    for (job, &(weight, owner)) in jobs.iter().enumerate() {
        let Some(owner) = owner else { continue };
        loads[owner] += burden(weight, capacities[owner]);
        own[owner].push(job);
    }
    let mut by_load = BTreeSet::from_iter(loads.into_iter().zip(0..));
    let mut orphans = Vec::from_iter((0..jobs.len()).filter(|&job| jobs[job].1.is_none()));
    orphans.sort_by_key(|&job| Reverse(jobs[job].0));
    for &job in &orphans {
        let (load, to): (u128, Rank) = by_load.pop_first().expect("an epoch has workers");
        by_load.insert((load + burden(jobs[job].0, capacities[to]), to));
        chosen[job] = to;
        own[to].push(job);
    }
    if is_giving_dear && !orphans.is_empty() {
        return chosen;
    }
    while let Some((most, from)) = by_load.pop_last().filter(|(most, _)| *most > fair + fair / EVEN_DIVISOR) {
        let (Some(&(least, to)), Some(job)) = (by_load.first(), own[from].pop()) else { continue };
        let after = least + burden(jobs[job].0, capacities[to]);
        if after < most {
            by_load.pop_first();
            by_load.extend([(after, to), (most - burden(jobs[job].0, capacities[from]), from)]);
            chosen[job] = to;
        }
    }
    chosen
}

/// Weight for each unit of capacity, scaled so that dividing loses nothing of note.
fn burden(weight: u64, capacity: u64) -> u128 {
    u128::from(weight.max(1)) * (1 << 32) / u128::from(capacity)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn balance(jobs: &[Job], capacities: &[u64], slack: Slack) -> Vec<Rank> {
        super::balance(jobs, (capacities, &Vec::from_iter(0..capacities.len())), slack)
    }

    #[test]
    fn a_few_jobs_go_to_as_many_machines() {
        let (jobs, order) =
            (vec![Job { weight: 1, holders: Vec::new() }; 4], across_machines("a a a b b c".split(' ')));
        assert_eq!(super::balance(&jobs, (&[1; 6], &order), Slack::LARGE), [0, 3, 5, 1]);
    }

    fn shares(chosen: &[Rank], workers: usize) -> Vec<usize> {
        (0..workers).map(|worker| chosen.iter().filter(|&&rank| rank == worker).count()).collect()
    }

    #[test]
    fn a_lost_share_spreads_and_the_rest_stays() {
        let job = |number: usize| Job { weight: 5, holders: Vec::from_iter(Some(number % 4).filter(|&rank| rank < 3)) };
        let chosen = balance(&Vec::from_iter((0..24).map(job)), &[1; 3], Slack::SMALL);
        assert_eq!(shares(&chosen, 3), [8, 8, 8]);
        assert!(chosen.iter().enumerate().all(|(number, &rank)| number % 4 == 3 || rank == number % 4));
    }

    /// So many workers of 400 hold so many jobs each, and so many more jobs are lost.
    fn after_a_loss(holders: usize, each: usize, lost: usize) -> Vec<Job> {
        let holder = |number: usize| Some(number / each).filter(|&rank| rank < holders);
        (0..holders * each + lost).map(|number| Job { weight: 1, holders: Vec::from_iter(holder(number)) }).collect()
    }

    fn most_read(jobs: &[Job], chosen: &[Rank]) -> usize {
        let readers = jobs.iter().zip(chosen).filter(|(job, rank)| !job.holders.contains(rank)).map(|(_, &rank)| rank);
        shares(&Vec::from_iter(readers), 400).into_iter().max().unwrap()
    }

    #[test]
    fn a_machine_that_stands_in_reads_no_more_than_anyone_else() {
        let jobs = after_a_loss(392, 16, 8 * 16);
        let chosen = balance(&jobs, &[1; 400], Slack::SMALL);
        assert_eq!(most_read(&jobs, &chosen), 1);
        assert_eq!(shares(&chosen, 400)[392..], [1; 8]);
    }

    #[test]
    fn the_loop_waits_for_rows_that_a_worker_holds_only_if_memory_is_short() {
        let jobs = after_a_loss(300, 32, 0);
        let read = |shares_that_fit| most_read(&jobs, &balance(&jobs, &[1; 400], Slack::fitting(shares_that_fit)));
        assert_eq!([read(2.0), read(1.3), read(0.5)], [0, 6, 15]);
    }

    #[test]
    fn a_leavers_jobs_go_to_a_newcomer_and_no_others_move() {
        let jobs = Vec::from_iter((0..64).map(|job| (5, Some(job % 4).filter(|&rank| rank < 3))));
        assert_eq!(even_out(&jobs, &[1; 4], false), Vec::from_iter((0..64).map(|job| job % 4)));
    }

    #[test]
    fn shares_are_evened_out_by_capacity() {
        let jobs = Vec::from_iter((0..60).map(|job| (5, Some(job % 2))));
        assert_eq!(shares(&even_out(&jobs, &[2, 1, 2], true), 3), [24, 12, 24]);
        assert_eq!(even_out(&[(5, Some(1))], &[1; 3], false), [1]);
        let with_leaver = [&jobs[..], &[(5, None); 3]].concat();
        assert_eq!(
            [false, true].map(|is_dear| shares(&even_out(&with_leaver, &[1; 3], is_dear), 3)),
            [[21; 3], [30, 30, 3]]
        );
    }

    #[test]
    fn a_new_worker_takes_from_one_that_has_too_much() {
        let chosen = balance(&vec![Job { weight: 1, holders: vec![0] }; 32], &[1; 2], Slack::SMALL);
        assert_eq!(shares(&chosen, 2), [18, 14]);
    }

    #[test]
    fn a_job_that_was_copied_from_a_slow_worker_leaves_it_room_for_the_others() {
        let job = |number: usize| Job { weight: 1, holders: if number < 8 { vec![0, 1] } else { vec![number / 16] } };
        let chosen = balance(&Vec::from_iter((0..32).map(job)), &[1, 3], Slack::SMALL);
        assert!(chosen.iter().enumerate().all(|(number, rank)| job(number).holders.contains(rank)));
    }

    #[test]
    fn a_slow_worker_gets_less() {
        let chosen = balance(&vec![Job { weight: 1, holders: Vec::new() }; 30], &[16, 8, 16], Slack::SMALL);
        assert_eq!(shares(&chosen, 3), [12, 6, 12]);
    }
}
