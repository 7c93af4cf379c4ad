//! Which job is next: the lowest rank of the owner that has had the least time.

use std::{collections::BTreeMap, time::Duration};

use crate::Turn;

pub(super) struct FairQueue<Job> {
    owners: BTreeMap<u64, Owner<Job>>,
    /// Where a newcomer's account opens, so that having been away earns no credit.
    floor: Duration,
    arrivals: u64,
}

struct Owner<Job> {
    /// By rank, then by arrival.
    waiting: BTreeMap<(u64, u64), Job>,
    running: u32,
    /// Thread time, up to the moment `charged_at`.
    used: Duration,
    charged_at: Duration,
}

impl<Job> Owner<Job> {
    /// Running jobs count as they run, or an owner with long jobs would get every thread before its first bill.
    fn charge(&mut self, now: Duration) {
        self.used += (now - self.charged_at) * self.running;
        self.charged_at = now;
    }

    fn is_idle(&self) -> bool {
        self.running == 0 && self.waiting.is_empty()
    }
}

impl<Job> FairQueue<Job> {
    pub fn new() -> Self {
        FairQueue { owners: BTreeMap::new(), floor: Duration::ZERO, arrivals: 0 }
    }

    pub fn push(&mut self, turn: Turn, job: Job) {
        let newcomer = || Owner { waiting: BTreeMap::new(), running: 0, used: self.floor, charged_at: Duration::ZERO };
        self.owners.entry(turn.owner).or_insert_with(newcomer).waiting.insert((turn.rank, self.arrivals), job);
        self.arrivals += 1;
    }

    /// Takes the next job, whose owner pays until `end`.
    pub fn begin(&mut self, now: Duration) -> Option<(u64, Job)> {
        self.owners.values_mut().for_each(|owner| owner.charge(now));
        let candidates = self.owners.iter_mut().filter(|(_, owner)| !owner.waiting.is_empty());
        let (&id, owner) = candidates.min_by_key(|(_, owner)| (owner.used, owner.running))?;
        let (_, job) = owner.waiting.pop_first()?;
        owner.running += 1;
        self.floor = self.floor.max(owner.used);
        // An idle owner is remembered only while it is ahead. One that needs less than its share saves nothing up.
        self.owners.retain(|_, owner| {
            owner.used = owner.used.max(self.floor);
            !owner.is_idle() || owner.used > self.floor
        });
        Some((id, job))
    }

    pub fn end(&mut self, id: u64, now: Duration) {
        let owner = self.owners.get_mut(&id).expect("an owner with a running job is kept");
        owner.charge(now);
        owner.running -= 1;
        if self.owners.values().all(Owner::is_idle) {
            self.owners.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one thread for a second, with each job's length in milliseconds as the job. Owners queue a new job for
    /// each that ends. Gives the milliseconds of each owner.
    fn run_a_second(queue: &mut FairQueue<u64>, now: &mut Duration) -> BTreeMap<u64, u64> {
        let (until, mut shares) = (*now + Duration::from_secs(1), BTreeMap::new());
        while *now < until {
            let (owner, length) = queue.begin(*now).unwrap();
            *now += Duration::from_millis(length);
            queue.end(owner, *now);
            queue.push(Turn { owner, rank: 0 }, length);
            *shares.entry(owner).or_default() += length;
        }
        shares
    }

    #[test]
    fn owners_get_equal_time_whatever_their_jobs_and_whenever_they_came() {
        let (mut queue, mut now) = (FairQueue::new(), Duration::ZERO);
        queue.push(Turn { owner: 1, rank: 0 }, 20);
        (0..50).for_each(|_| queue.push(Turn { owner: 2, rank: 0 }, 1));
        assert!(run_a_second(&mut queue, &mut now).values().all(|share| share.abs_diff(500) <= 20));
        queue.push(Turn { owner: 3, rank: 0 }, 5);
        assert!(run_a_second(&mut queue, &mut now).values().all(|share| share.abs_diff(333) <= 20));
    }

    #[test]
    fn one_owners_jobs_go_by_rank_and_then_by_arrival() {
        let mut queue = FairQueue::new();
        for (rank, job) in [(7, 'c'), (3, 'a'), (7, 'd'), (3, 'b')] {
            queue.push(Turn { owner: 1, rank }, job);
        }
        let order: String = std::iter::from_fn(|| queue.begin(Duration::ZERO)).map(|(_, job)| job).collect();
        assert_eq!(order, "abcd");
    }
}
