//! Shares pieces of input out among workers.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::Rank;

/// A piece of work.
#[derive(Clone, Debug)]
pub struct Job {
    /// Its size, in any unit.
    pub weight: u64,
    /// The workers that have done it before, and still have the result.
    pub holders: Vec<Rank>,
}

/// How much more than its fair share a holder keeps.
#[derive(Clone, Copy, Debug)]
pub enum Slack {
    /// An eighth: for rows that the loop works on in every iteration.
    Small,
    /// A half: for rows that are only read once, which is quicker for a holder than for anyone else.
    Large,
}

impl Slack {
    /// A holder is given another job while it has less than this.
    pub fn added_to(self, fair_share: u128) -> u128 {
        fair_share + fair_share / if let Self::Small = self { 8 } else { 2 }
    }
}

/// The worker for each job, so that their shares are in proportion to their `capacities`. A job stays with a holder as
/// long as that is about so; so when a worker dies, the others keep what they have, and its share spreads over all of
/// them.
pub fn balance(jobs: &[Job], capacities: &[u64], slack: Slack) -> Vec<Rank> {
    // A load is weight for each unit of capacity, scaled so that dividing loses nothing of note.
    let burden = |job: &Job, capacity: u64| u128::from(job.weight.max(1)) * (1 << 32) / u128::from(capacity);
    let fair_share: u128 = jobs.iter().map(|job| burden(job, capacities.iter().sum())).sum();
    let mut heaviest_first: Vec<usize> = (0..jobs.len()).collect();
    heaviest_first.sort_by_key(|&job| Reverse(jobs[job].weight));

    let mut loads = vec![0; capacities.len()];
    let mut chosen = vec![None; jobs.len()];
    // A job with several holders can still go to another when one of them is full.
    let mut held = Vec::from_iter(heaviest_first.iter().copied().filter(|&job| !jobs[job].holders.is_empty()));
    held.sort_by_key(|&job| jobs[job].holders.len());
    for job in held {
        let holder = jobs[job].holders.iter().copied().min_by_key(|&holder| loads[holder]);
        chosen[job] = holder.filter(|&holder| loads[holder] < slack.added_to(fair_share));
        chosen[job].inspect(|&holder| loads[holder] += burden(&jobs[job], capacities[holder]));
    }
    heaviest_first.retain(|&job| chosen[job].is_none());

    let mut lightest: BinaryHeap<_> = loads.into_iter().zip(0..).map(Reverse).collect();
    for job in heaviest_first {
        let Reverse((load, worker)) = &mut *lightest.peek_mut().expect("an epoch has workers");
        *load += burden(&jobs[job], capacities[*worker]);
        chosen[job] = Some(*worker);
    }
    chosen.into_iter().flatten().collect()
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
        let chosen = balance(&Vec::from_iter((0..24).map(job)), &[1; 3], Slack::Small);
        assert_eq!(shares(&chosen, 3), [8, 8, 8]);
        assert!(chosen.iter().enumerate().all(|(number, &rank)| number % 4 == 3 || rank == number % 4));
    }

    #[test]
    fn a_new_worker_takes_from_one_that_has_too_much() {
        let chosen = balance(&vec![Job { weight: 1, holders: vec![0] }; 32], &[1; 2], Slack::Small);
        assert_eq!(shares(&chosen, 2), [18, 14]);
    }

    #[test]
    fn a_job_that_was_copied_from_a_slow_worker_leaves_it_room_for_the_others() {
        let job = |number: usize| Job { weight: 1, holders: if number < 8 { vec![0, 1] } else { vec![number / 16] } };
        let chosen = balance(&Vec::from_iter((0..32).map(job)), &[1, 3], Slack::Small);
        assert!(chosen.iter().enumerate().all(|(number, rank)| job(number).holders.contains(rank)));
    }

    #[test]
    fn a_slow_worker_gets_less() {
        let chosen = balance(&vec![Job { weight: 1, holders: Vec::new() }; 30], &[16, 8, 16], Slack::Small);
        assert_eq!(shares(&chosen, 3), [12, 6, 12]);
    }
}
