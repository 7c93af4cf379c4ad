//! Shares pieces of input out among workers.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use crate::Rank;

/// A piece of work.
#[derive(Clone, Debug)]
pub struct Job {
    /// Its size, in any unit.
    pub weight: u64,
    /// The workers that have done it before, and still have the result.
    pub holders: Vec<Rank>,
}

/// How many eighths more than its fair share a worker may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slack(u8);

impl Slack {
    /// For rows that the loop works on in every iteration.
    pub const SMALL: Self = Self(1);
    /// For rows that are only read once, which is quicker for a holder than for anyone else.
    pub const LARGE: Self = Self(4);

    /// A holder is given another job while it has less than this.
    pub fn added_to(self, fair_share: u128) -> u128 {
        fair_share + fair_share * u128::from(self.0) / 8
    }
}

/// What a fair share of the rows costs a worker.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    /// To read and prepare it.
    pub reading: Duration,
    /// All the iterations over it that are left, in seconds.
    pub iterating_seconds: f64,
}

/// The worker for each job, so that their shares are about in proportion to their `capacities`. A job stays with a
/// holder as long as the `slack` allows. Everyone waits for whoever has the most to read, so the others are spread over
/// all workers with room, and not only over those that have the least.
pub fn balance(jobs: &[Job], capacities: &[u64], slack: Slack) -> Vec<Rank> {
    Deal::new(jobs, capacities, slack).chosen
}

/// The same, with the slack by which a run ends soonest. An even share is not worth reading rows again for, if few
/// iterations are left. A worker's memory holds so many fair shares.
pub fn cheapest(jobs: &[Job], capacities: &[u64], prices: Prices, shares_that_fit: f64) -> Vec<Rank> {
    let fits = |slack: &Slack| 1.0 + f64::from(slack.0) / 8.0 <= shares_that_fit;
    let slacks = [Slack::SMALL].into_iter().chain([2, 3, 4, 6, 8].map(Slack).into_iter().filter(fits));
    let most = |loads: &[u128]| loads.iter().copied().max().unwrap_or(0) as f64;
    let cost =
        |deal: &Deal| prices.reading.as_secs_f64() * most(&deal.unread) + prices.iterating_seconds * most(&deal.loads);
    let deals = slacks.map(|slack| Deal::new(jobs, capacities, slack));
    deals.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("the small slack is always tried").chosen
}

/// A load is weight for each unit of capacity, scaled so that dividing loses nothing of note.
struct Deal {
    chosen: Vec<Rank>,
    /// By rank.
    loads: Vec<u128>,
    /// The part of each that the worker does not hold.
    unread: Vec<u128>,
}

impl Deal {
    fn new(jobs: &[Job], capacities: &[u64], slack: Slack) -> Self {
        let burden = |job: usize, capacity: u64| u128::from(jobs[job].weight.max(1)) * (1 << 32) / u128::from(capacity);
        let all_capacity = capacities.iter().sum();
        let most = slack.added_to((0..jobs.len()).map(|job| burden(job, all_capacity)).sum());
        let (mut loads, mut unread) = (vec![0; capacities.len()], vec![0; capacities.len()]);
        let mut chosen = vec![None; jobs.len()];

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
        let mut idlest: BinaryHeap<_> = loads.iter().zip(0..).map(|(&load, rank)| Reverse((0, load, rank))).collect();
        for job in heaviest_first {
            while chosen[job].is_none() {
                let Reverse((turn, load, worker)) = &mut *idlest.peek_mut().expect("an epoch has workers");
                let burden = burden(job, capacities[*worker]);
                if *turn != FULL && *load + burden > most {
                    *turn = FULL;
                    continue;
                }
                (*turn, *load) = (turn.saturating_add(burden), *load + burden);
                (chosen[job], loads[*worker]) = (Some(*worker), *load);
                unread[*worker] += burden;
            }
        }
        Self { chosen: chosen.into_iter().flatten().collect(), loads, unread }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn rows_are_read_again_for_returning_workers_only_if_the_loop_repays_it_or_memory_is_short() {
        let (jobs, reading) = (after_a_loss(300, 32, 0), Duration::from_secs(25));
        let read = |iterating_seconds, shares_that_fit| {
            most_read(&jobs, &cheapest(&jobs, &[1; 400], Prices { reading, iterating_seconds }, shares_that_fit))
        };
        assert_eq!([read(10.0, 2.0), read(1000.0, 2.0), read(10.0, 1.3), read(10.0, 0.5)], [0, 15, 6, 15]);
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
