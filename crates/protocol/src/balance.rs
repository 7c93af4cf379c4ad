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

/// The worker for each job, so that their shares are in proportion to their `capacities`. A job stays with a holder as
/// long as that is about so; so when a worker dies, the others keep what they have, and its share spreads over all of
/// them.
pub fn balance(jobs: &[Job], capacities: &[u64]) -> Vec<Rank> {
    // A load is weight for each unit of capacity, scaled so that dividing loses nothing of note.
    let burden = |job: &Job, capacity: u64| u128::from(job.weight.max(1)) * (1 << 32) / u128::from(capacity);
    let fair_share: u128 = jobs.iter().map(|job| burden(job, capacities.iter().sum())).sum();
    let mut heaviest_first: Vec<usize> = (0..jobs.len()).collect();
    heaviest_first.sort_by_key(|&job| Reverse(jobs[job].weight));

    let mut loads = vec![0; capacities.len()];
    let mut chosen = vec![0; jobs.len()];
    heaviest_first.retain(|&job| {
        let holder = jobs[job].holders.iter().copied().min_by_key(|&holder| loads[holder]);
        let Some(holder) = holder.filter(|&holder| loads[holder] < fair_share + fair_share / 8) else { return true };
        loads[holder] += burden(&jobs[job], capacities[holder]);
        chosen[job] = holder;
        false
    });

    let mut lightest: BinaryHeap<_> = loads.into_iter().zip(0..).map(Reverse).collect();
    for job in heaviest_first {
        let Reverse((load, worker)) = &mut *lightest.peek_mut().expect("an epoch has workers");
        *load += burden(&jobs[job], capacities[*worker]);
        chosen[job] = *worker;
    }
    chosen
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
        let chosen = balance(&Vec::from_iter((0..24).map(job)), &[1; 3]);
        assert_eq!(shares(&chosen, 3), [8, 8, 8]);
        assert!(chosen.iter().enumerate().all(|(number, &rank)| number % 4 == 3 || rank == number % 4));
    }

    #[test]
    fn a_new_worker_takes_from_one_that_has_too_much() {
        let chosen = balance(&vec![Job { weight: 1, holders: vec![0] }; 32], &[1; 2]);
        assert_eq!(shares(&chosen, 2), [18, 14]);
    }

    #[test]
    fn a_slow_worker_gets_less() {
        let chosen = balance(&vec![Job { weight: 1, holders: Vec::new() }; 30], &[16, 8, 16]);
        assert_eq!(shares(&chosen, 3), [12, 6, 12]);
    }
}
