//! Which job is next: of the analyst who has lately had the least time, the run that has; and of that run the lowest
//! rank. Brief jobs come before all others.
//!
//! Light users go first, and are found by their time on all workers: on any one, a run that is spread thinly over the
//! fleet looks smaller than one that is on two. The others are compared by their time here: by the whole, an endless
//! run on two workers would take nearly all of those from a wide run, which goes at the pace of its slowest.

use std::{collections::BTreeMap, time::Duration};

use crate::Turn;

/// Time that was used so long ago counts for 1/e. So a short run goes ahead of long ones, and all that stay get equal
/// shares.
const MEMORY_SECONDS: f64 = 4.0;
/// Whoever has lately had less than this, on all workers together, is a light user.
const LIGHT_SECONDS: f64 = 2.0;
/// A job is interrupted only for one that is behind by this much, so that equals do not take the thread from each
/// other.
const MARGIN_SECONDS: f64 = 0.01;
/// An analyst who has lately had more than this part of the threads' time here has no brief jobs.
const BRIEF_PART: f64 = 0.6;
const SWEEP_GAP: Duration = Duration::from_secs(1);

/// An analyst, and one of their runs.
type RunId = (u64, u64);
/// A rank, and then the order of arrival.
type Place = (u64, u64);
type Line<Job> = BTreeMap<Place, (Turn, Job)>;

pub(super) struct FairQueue<Job> {
    /// The other jobs and the brief ones, for each run that has any.
    waiting: [BTreeMap<RunId, Line<Job>>; 2],
    /// Of each analyst, and of each run.
    accounts: BTreeMap<(u64, Option<u64>), Account>,
    arrivals: u64,
    swept_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Account {
    here: Use,
    everywhere: Use,
    at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Use {
    threads: u32,
    /// Up to the account's moment.
    seconds: f64,
}

impl Account {
    /// Running jobs count as they run, or a run with long jobs would get every thread before its first bill.
    fn as_of(self, now: Duration) -> Self {
        let kept = (-(now - self.at).as_secs_f64() / MEMORY_SECONDS).exp();
        let later = |Use { threads, seconds }| Use {
            threads,
            seconds: seconds * kept + f64::from(threads) * MEMORY_SECONDS * (1.0 - kept),
        };
        Self { here: later(self.here), everywhere: later(self.everywhere), at: now }
    }

    /// The lowest goes first.
    fn standing(self, now: Duration) -> f64 {
        let Self { here, everywhere, .. } = self.as_of(now);
        if everywhere.seconds < LIGHT_SECONDS { everywhere.seconds } else { LIGHT_SECONDS + here.seconds }
    }
}

impl<Job> FairQueue<Job> {
    pub fn new() -> Self {
        FairQueue { waiting: Default::default(), accounts: BTreeMap::new(), arrivals: 0, swept_at: Duration::ZERO }
    }

    pub fn push(&mut self, turn: Turn, job: Job) {
        let waiting = &mut self.waiting[usize::from(turn.is_brief)];
        waiting.entry((turn.analyst, turn.run)).or_default().insert((turn.rank, self.arrivals), (turn, job));
        self.arrivals += 1;
    }

    /// The turn, but not brief if its analyst has had too much of so many threads.
    pub fn granted(&self, turn: Turn, threads: usize, now: Duration) -> Turn {
        let seconds = || self.accounts.get(&(turn.analyst, None)).map_or(0.0, |it| it.as_of(now).here.seconds);
        Turn { is_brief: turn.is_brief && seconds() < BRIEF_PART * MEMORY_SECONDS * threads as f64, ..turn }
    }

    /// Takes the next of the brief jobs, or of the others. Its run pays until `end`.
    pub fn begin(&mut self, is_brief: bool, now: Duration) -> Option<(Turn, Job)> {
        let run = self.next(is_brief, now)?;
        let waiting = &mut self.waiting[usize::from(is_brief)];
        let jobs = waiting.get_mut(&run)?;
        let (_, (turn, job)) = jobs.pop_first()?;
        if jobs.is_empty() {
            waiting.remove(&run);
        }
        self.charge(turn, now, 1);
        Some((turn, job))
    }

    pub fn end(&mut self, turn: Turn, now: Duration) {
        self.charge(turn, now, -1);
        if now > self.swept_at + SWEEP_GAP {
            self.accounts
                .retain(|_, account| account.here.threads > 0 || account.standing(now) > MARGIN_SECONDS / 10.0);
            self.swept_at = now;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.iter().all(BTreeMap::is_empty)
    }

    /// Whether a job that is running should let the next one of its kind have its thread.
    pub fn is_outranked(&self, turn: Turn, now: Duration) -> bool {
        let Some((analyst, run)) = self.next(turn.is_brief, now) else { return false };
        let (theirs, ours) = (self.usage((analyst, run), now), self.usage((turn.analyst, turn.run), now));
        if analyst == turn.analyst { theirs.1 + MARGIN_SECONDS < ours.1 } else { theirs.0 + MARGIN_SECONDS < ours.0 }
    }

    fn next(&self, is_brief: bool, now: Duration) -> Option<RunId> {
        let runs = self.waiting[usize::from(is_brief)].keys().copied();
        if runs.len() == 1 {
            return runs.last();
        }
        let rated = runs.map(|run| (self.usage(run, now), run));
        rated.min_by(|a, b| a.partial_cmp(b).expect("times are numbers")).map(|(_, run)| run)
    }

    /// Of the analyst, and of the run.
    fn usage(&self, (analyst, run): RunId, now: Duration) -> (f64, f64) {
        let used = |run| self.accounts.get(&(analyst, run)).map_or(0.0, |account| account.standing(now));
        (used(None), used(Some(run)))
    }

    fn charge(&mut self, turn: Turn, now: Duration, more_running: i32) {
        for run in [None, Some(turn.run)] {
            let account = self.accounts.entry((turn.analyst, run)).or_default();
            *account = account.as_of(now);
            for (used, workers) in [(&mut account.here, 1), (&mut account.everywhere, turn.workers as i32)] {
                used.threads =
                    used.threads.checked_add_signed(more_running * workers).expect("only what has begun ends");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one thread for so many seconds, with each job's length in milliseconds as the job. Runs queue a new job for
    /// each that ends. Gives each run's percentage.
    fn run_for(seconds: u64, queue: &mut FairQueue<u64>, now: &mut Duration) -> Vec<u64> {
        let (until, mut shares) = (*now + Duration::from_secs(seconds), BTreeMap::<_, u64>::new());
        while *now < until {
            let (turn, length) = queue.begin(false, *now).unwrap();
            *now += Duration::from_millis(length);
            queue.end(turn, *now);
            queue.push(turn, length);
            *shares.entry((turn.analyst, turn.run)).or_default() += length;
        }
        shares.into_values().map(|ms| (ms + 5 * seconds) / (10 * seconds)).collect()
    }

    fn turn(analyst: u64, run: u64) -> Turn {
        Turn { analyst, run, workers: 1, is_brief: false, rank: 0 }
    }

    #[test]
    fn analysts_get_equal_time_whatever_their_jobs_and_however_many_runs() {
        let (mut queue, mut now) = (FairQueue::new(), Duration::ZERO);
        queue.push(turn(1, 1), 20);
        (0..50).for_each(|_| queue.push(turn(2, 1), 1));
        queue.push(turn(2, 2), 5);
        assert_eq!(run_for(20, &mut queue, &mut now), [50, 25, 25]);
    }

    #[test]
    fn a_narrow_run_goes_ahead_of_a_wide_one_only_while_it_is_light() {
        let (mut queue, mut now) = (FairQueue::new(), Duration::ZERO);
        queue.push(Turn { workers: 2, ..turn(1, 1) }, 1);
        queue.push(Turn { workers: 18, ..turn(2, 1) }, 1);
        assert_eq!(run_for(1, &mut queue, &mut now), [90, 10]);
        run_for(5, &mut queue, &mut now);
        assert_eq!(run_for(10, &mut queue, &mut now), [50, 50]);
    }

    #[test]
    fn a_newcomer_goes_first_for_a_while_and_then_shares() {
        let (mut queue, mut now) = (FairQueue::new(), Duration::ZERO);
        queue.push(turn(1, 1), 1);
        run_for(20, &mut queue, &mut now);
        assert!(!queue.is_outranked(turn(1, 1), now));
        queue.push(turn(2, 1), 1);
        assert!(queue.is_outranked(turn(1, 1), now));
        assert_eq!(run_for(2, &mut queue, &mut now), [100]);
        run_for(1, &mut queue, &mut now);
        assert_eq!(run_for(5, &mut queue, &mut now), [50, 50]);
    }

    #[test]
    fn a_heavy_user_has_no_brief_jobs() {
        let (mut queue, mut now) = (FairQueue::new(), Duration::ZERO);
        let brief = Turn { is_brief: true, ..turn(1, 2) };
        queue.push(turn(1, 1), 1);
        run_for(2, &mut queue, &mut now);
        assert!(queue.granted(brief, 1, now).is_brief);
        run_for(3, &mut queue, &mut now);
        assert!(!queue.granted(brief, 1, now).is_brief);
    }

    #[test]
    fn one_runs_jobs_go_by_rank_and_then_by_arrival() {
        let mut queue = FairQueue::new();
        for (rank, job) in [(7, 'c'), (3, 'a'), (7, 'd'), (3, 'b')] {
            queue.push(Turn { rank, ..turn(1, 1) }, job);
        }
        let order: String = std::iter::from_fn(|| queue.begin(false, Duration::ZERO)).map(|(_, job)| job).collect();
        assert_eq!(order, "abcd");
    }
}
