//! Which jobs have the threads: those of the run with the least [backlog](Turn::backlog), and of those the lowest rank.
//!
//! All workers go by the same backlogs, so the first run goes as if it were alone, and the next fills its gaps. Two rules
//! need no word from the scheduler. A run counts as no shorter than its recent use shows, whatever was estimated. And a
//! part of the time is owed to all analysts equally, so that no run stands still. The first fleet-wide run is owed more, as
//! all its workers go at the pace of the one where it gets least.

use std::{collections::BTreeMap, time::Duration};

use crate::Turn;

/// Time that was used so long ago counts for 1/e.
const MEMORY: Duration = Duration::from_secs(4);
/// A run is taken to have at least this part of its recent use still before it.
const LEFT_OF_USED: f64 = 0.5;
/// That is taken for no more seconds than these. Or wide runs that are nearly done would take turns, and all end late.
const MOST_LEFT_BY_USE: f64 = 20.0;
/// The part of the time that is shared equally. journal/one-queue.md compares it with others.
const SHARED_PART: f64 = 0.2;
/// The part that is owed to the fleet-wide run with the least backlog. See journal/giants-under-churn.md.
const FLEET_WIDE_PART: f64 = 1.0 / 3.0;
/// A run gets what it is owed in stretches of this length, in seconds of all the threads.
const STRETCH: f64 = 0.005;
/// What it has had beyond that is set against its later share, up to this much.
const MOST_DEBT: f64 = 0.03;
/// A job is interrupted only for one that is ahead by a stretch and by this part, so that equals do not take the thread
/// from each other.
const MARGIN: f64 = 0.1;
/// While jobs that should give way cannot, at most so many run for each thread.
const MOST_AT_ONCE: usize = 3;

/// An analyst, one of their runs, and whether these are its brief jobs.
type LineId = (u64, u64, bool);

pub(super) struct JobQueue<Job> {
    threads: usize,
    /// Those with a job that waits or runs.
    lines: BTreeMap<LineId, Line<Job>>,
    /// Of each line, and of each analyst's brief jobs together.
    accounts: BTreeMap<(u64, Option<LineId>), Account>,
    arrivals: u64,
    now: Duration,
    swept_at: Duration,
}

struct Line<Job> {
    /// That of its newest job.
    turn: Turn,
    /// By rank, and then in the order of arrival.
    waiting: BTreeMap<(u64, u64), (Turn, Job)>,
    running: usize,
    /// The lowest goes first.
    standing: f64,
}

#[derive(Default)]
struct Account {
    /// Recent seconds on this worker's threads.
    used: f64,
    owed: f64,
    is_collecting: bool,
    at: Duration,
}

impl Account {
    fn add_use(&mut self, now: Duration, seconds: f64) -> f64 {
        (self.used, self.at) = (self.used * (-(now - self.at).div_duration_f64(MEMORY)).exp() + seconds, now);
        self.used
    }
}

fn line_of(turn: Turn) -> LineId {
    (turn.analyst, turn.run, turn.backlog.is_none())
}

impl<Job> JobQueue<Job> {
    pub fn new(threads: usize) -> Self {
        let (lines, accounts, arrivals, now, swept_at) = Default::default();
        Self { threads, lines, accounts, arrivals, now, swept_at }
    }

    /// Settles the accounts up to `now`. All other calls are taken to be made at that moment.
    pub fn advance(&mut self, now: Duration) {
        let seconds = (now - std::mem::replace(&mut self.now, now)).as_secs_f64();
        let fleet_wide = self.lines.iter().filter(|(_, line)| line.turn.is_fleet_wide);
        let first_fleet_wide = fleet_wide.min_by_key(|(_, line)| line.turn.backlog).map(|(id, _)| *id);
        let mut lines = Vec::from_iter(&mut self.lines);
        let analysts = lines.chunk_by(|(a, _), (b, _)| a.0 == b.0).count();
        for own in lines.chunk_by_mut(|(a, _), (b, _)| a.0 == b.0) {
            let equal_share = SHARED_PART / (analysts * own.len()) as f64;
            for (id, line) in own {
                let share = if Some(**id) == first_fleet_wide { FLEET_WIDE_PART } else { equal_share };
                let used = seconds * line.running as f64;
                let account = self.accounts.entry((id.0, Some(**id))).or_default();
                account.owed =
                    (account.owed + seconds * share - used / self.threads as f64).clamp(-MOST_DEBT, MOST_DEBT);
                account.is_collecting = account.owed > if account.is_collecting { 0.0 } else { STRETCH };
                let (is_collecting, lately) = (account.is_collecting, account.add_use(now, used));
                let left = match line.turn.backlog {
                    Some(backlog) => {
                        let by_use = LEFT_OF_USED * lately * f64::from(line.turn.workers);
                        backlog.as_secs_f64().max(by_use.min(MOST_LEFT_BY_USE))
                    }
                    None => {
                        LEFT_OF_USED
                            * f64::midpoint(lately, self.accounts.entry((id.0, None)).or_default().add_use(now, used))
                    }
                };
                line.standing = if is_collecting { f64::MIN } else { left };
            }
        }
        if now > self.swept_at + MEMORY {
            self.accounts.retain(|_, account| now < account.at + 4 * MEMORY);
            self.swept_at = now;
        }
    }

    pub fn push(&mut self, turn: Turn, job: Job) {
        self.open_line(turn).turn = turn;
        self.enqueue(turn, job);
        self.advance(self.now);
    }

    /// Counts a job as running again after its `end`, whether or not a thread is free.
    pub fn resume(&mut self, turn: Turn) {
        self.open_line(turn).running += 1;
        self.advance(self.now);
    }

    /// Takes the next job, if a thread is free or a running job should give way to it. Its run pays until `end`.
    pub fn begin(&mut self) -> Option<(Turn, Job)> {
        let waiting = self.lines.iter().filter(|(_, line)| !line.waiting.is_empty());
        let (&id, next) = waiting.min_by(|(_, a), (_, b)| a.standing.total_cmp(&b.standing))?;
        let margin = STRETCH * self.threads as f64 + MARGIN * next.standing.max(0.0);
        if self.running_up_to(next.standing + margin) >= self.threads
            || self.running_up_to(f64::MAX) >= MOST_AT_ONCE * self.threads
        {
            return None;
        }
        let line = self.lines.get_mut(&id)?;
        line.running += 1;
        line.waiting.pop_first().map(|(_, job)| job)
    }

    pub fn end(&mut self, turn: Turn) {
        let line = self.line(turn);
        line.running -= 1;
        if line.running == 0 && line.waiting.is_empty() {
            self.lines.remove(&line_of(turn));
        }
    }

    /// Puts a running job back. It goes ahead of its run's others, so that no more of them are half done than there
    /// are threads.
    pub fn suspend(&mut self, turn: Turn, job: Job) {
        self.enqueue(Turn { rank: 0, ..turn }, job);
        self.end(turn);
    }

    pub fn has_waiting(&self) -> bool {
        self.lines.values().any(|line| !line.waiting.is_empty())
    }

    /// The part of the threads that have a job.
    pub fn load(&self) -> f64 {
        self.running_up_to(f64::MAX).min(self.threads) as f64 / self.threads as f64
    }

    /// Whether more jobs run than there are threads.
    pub fn is_overfull(&self) -> bool {
        self.running_up_to(f64::MAX) > self.threads
    }

    /// Whether a running job is one too many.
    pub fn is_outranked(&self, turn: Turn) -> bool {
        self.running_up_to(self.lines[&line_of(turn)].standing) > self.threads
    }

    fn running_up_to(&self, standing: f64) -> usize {
        self.lines.values().filter(|line| line.standing <= standing).map(|line| line.running).sum()
    }

    fn enqueue(&mut self, turn: Turn, job: Job) {
        self.arrivals += 1;
        let place = (turn.rank, self.arrivals);
        self.line(turn).waiting.insert(place, (turn, job));
    }

    fn open_line(&mut self, turn: Turn) -> &mut Line<Job> {
        let new = || Line { turn, waiting: BTreeMap::new(), running: 0, standing: 0.0 };
        self.lines.entry(line_of(turn)).or_insert_with(new)
    }

    fn line(&mut self, turn: Turn) -> &mut Line<Job> {
        self.lines.get_mut(&line_of(turn)).expect("a line stays for as long as it has a job")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one thread for so many seconds, with each job's length in milliseconds as the job. Runs queue a new job for
    /// each that ends. Gives each run's percentage.
    fn run_for(seconds: u64, queue: &mut JobQueue<u64>) -> Vec<u64> {
        let (until, mut shares) = (queue.now + Duration::from_secs(seconds), BTreeMap::<_, u64>::new());
        while queue.now < until {
            let (turn, length) = queue.begin().unwrap();
            queue.advance(queue.now + Duration::from_millis(length));
            queue.end(turn);
            queue.push(turn, length);
            *shares.entry((turn.analyst, turn.run)).or_default() += length;
        }
        shares.into_values().map(|ms| (ms + 5 * seconds) / (10 * seconds)).collect()
    }

    fn turn(analyst: u64, run: u64, backlog_seconds: u64) -> Turn {
        Turn {
            analyst,
            run,
            workers: 1,
            is_fleet_wide: false,
            backlog: Some(Duration::from_secs(backlog_seconds)),
            rank: 0,
        }
    }

    #[test]
    fn the_least_backlog_goes_first_and_analysts_share_a_part_whatever_their_jobs_and_however_many_runs() {
        let mut queue = JobQueue::new(1);
        queue.push(turn(1, 1, 10), 20);
        (0..50).for_each(|_| queue.push(turn(2, 1, 20), 1));
        queue.push(turn(2, 2, 30), 5);
        assert_eq!(run_for(20, &mut queue), [90, 5, 5]);
    }

    #[test]
    fn a_run_that_outlasts_its_estimate_loses_its_place() {
        let mut queue = JobQueue::new(1);
        queue.push(Turn { workers: 100, ..turn(1, 1, 0) }, 1);
        queue.push(turn(2, 1, 10), 1);
        run_for(1, &mut queue);
        assert_eq!(run_for(5, &mut queue), [10, 90]);
    }

    #[test]
    fn wide_runs_with_seconds_left_go_one_after_another() {
        let mut queue = JobQueue::new(1);
        (1..=4).for_each(|analyst| queue.push(Turn { workers: 400, ..turn(analyst, 1, 100 + 20 * analyst) }, 1));
        assert_eq!(run_for(20, &mut queue), [85, 5, 5, 5]);
    }

    #[test]
    fn the_first_fleet_wide_run_has_a_third_however_many_are_shorter() {
        let mut queue = JobQueue::new(1);
        (1..=2).for_each(|analyst| queue.push(turn(analyst, 1, 10 * analyst), 1));
        (3..=4).for_each(|analyst| queue.push(Turn { is_fleet_wide: true, ..turn(analyst, 1, 1000 * analyst) }, 1));
        assert_eq!(run_for(20, &mut queue), [57, 5, 33, 5]);
    }

    #[test]
    fn one_analysts_many_requests_do_not_hold_up_anothers() {
        let mut queue = JobQueue::new(1);
        let brief = |analyst, run| Turn { backlog: None, ..turn(analyst, run, 0) };
        (0..50).for_each(|run| queue.push(brief(2, run), 1));
        run_for(10, &mut queue);
        queue.push(brief(1, 0), 1);
        assert!(run_for(1, &mut queue)[0] >= 75);
    }

    #[test]
    fn a_job_is_interrupted_for_a_shorter_run_and_not_for_an_equal() {
        let mut queue = JobQueue::new(1);
        let begins = [(1, 100), (2, 99), (3, 50)].map(|(analyst, backlog)| {
            queue.push(turn(analyst, 1, backlog), ());
            queue.begin().is_some()
        });
        assert_eq!(begins, [true, false, true]);
        assert!(queue.is_outranked(turn(1, 1, 100)) && !queue.is_outranked(turn(3, 1, 50)));
    }

    #[test]
    fn one_runs_jobs_go_by_rank_and_then_by_arrival() {
        let mut queue = JobQueue::new(4);
        for (rank, job) in [(7, 'c'), (3, 'a'), (7, 'd'), (3, 'b')] {
            queue.push(Turn { rank, ..turn(1, 1, 1) }, job);
        }
        let order: String = std::iter::from_fn(|| queue.begin()).map(|(_, job)| job).collect();
        assert_eq!(order, "abcd");
    }
}
