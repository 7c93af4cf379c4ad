//! The loop waits for rows only when they were lost without notice.
//!
//! A run has a *target*: the workers that it should have now, without those that stop or drain, and with shares that suit
//! their speeds. While that is worth going to (`policy`), a `standby` prepares it beside the loop. When that is ready, the
//! versions under way are saved, and the next epoch finds all its rows in place.
//!
//! `pace` times the workers, and `speeds` is what is believed of them. `shares` says who has which rows, `prospect` what a
//! target would gain and cost, and `shortage` why the run lacks workers. `first_shares` go by what earlier runs have found.
//! `second_copies` make a loss cheap where no standby can come in time.

mod first_shares;
mod pace;
mod policy;
mod prospect;
mod second_copies;
mod shares;
mod shortage;
mod speeds;
mod standby;

use std::{collections::BTreeMap, convert::Infallible, future::pending, sync::Arc, time::Duration};

use baton_protocol::{Rank, admission::Horizon, copies::Member, layout::Layout};
use baton_runtime::{Executor, Holdings, RetryableFailure, SlowWorkers, fan_out, is_split_wise};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::{
    first_shares::FirstShares,
    pace::Pace,
    policy::{LEAST_RELIEF, PATIENCE, Prospect, STANDBY_TIME, Situation, Step},
    prospect::Candidate,
    speeds::Speeds,
};
use crate::{
    custody::Custody,
    keepers::Keepers,
    loop_end::LoopEnd,
    start::{self, Setting},
    worker_group::{self, Blocklist, Leavers, Width},
};

const LOOK_GAP: Duration = Duration::from_millis(100);
/// How often a run that lacks workers asks who is there. That is one call to each, so a wide one asks less often.
const ASKING_GAP: Duration = Duration::from_millis(500);
const ASKING_GAP_PER_WORKER: Duration = Duration::from_millis(10);
/// Most runs have ended at this age, so no younger epoch minds being on one machine.
const LEAST_AGE_ALONE: Duration = Duration::from_secs(5);
const ASKING_GAP_ALONE: Duration = Duration::from_secs(1);
/// The wait after a standby has failed doubles, at most so many times.
const MOST_DOUBLINGS: u32 = 7;
/// Before a leaver ends it, an epoch's loop should have run for so many times as long as it took to get under way.
const BEGINNINGS_TO_REPAY: u32 = 10;
/// A worker that was left out for being slow is tried again after this, which doubles each time.
const FIRST_ABSENCE: Duration = Duration::from_secs(60);

/// What a coordinator carries from one epoch of a run to the next.
#[derive(Default)]
pub(crate) struct Course(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Where the next epoch is to be.
    target: Option<Target>,
    /// Where it is to be if a leaver is lost before the standby is ready. Its workers have what has arrived.
    half_prepared: Option<(Target, Keepers)>,
    keepers: Arc<Keepers>,
    /// Whether the present epoch was begun for its shares' sake, and no standby has prepared them.
    evens_out: bool,
    speeds: Speeds,
    /// They hold until the run moves rows by its own measurements.
    first_shares: FirstShares,
    moves_for_speed: u32,
    /// The workers that were left out for being slow: when, and for how long.
    left_out: BTreeMap<String, (Instant, Duration)>,
    /// The longest that the work before the loop has taken. A later epoch may have found all its tables made.
    preparation: Duration,
    has_lacked_room: bool,
    has_had_leavers: bool,
    has_lost_workers: bool,
    /// When the last epoch's leavers gave notice. Their stay goes by that in the next epoch too.
    notices: BTreeMap<String, Instant>,
    /// If the last epoch has ended as a leaver was killed: how long after its notice.
    short_notice: Option<Duration>,
    /// The newest of those, in any epoch.
    last_short_notice: Option<Duration>,
}

#[derive(Clone)]
pub(crate) struct Target {
    pub workers: Vec<String>,
    pub layout: Layout,
    is_prepared: bool,
    /// See [`Recovery::evens_out`](crate::splits::Recovery::evens_out).
    evens_out: bool,
}

impl Course {
    pub fn target(&self) -> Option<Target> {
        self.0.lock().target.clone()
    }

    /// An epoch has been claimed, for the target if there was one.
    pub fn note_claim(&self) {
        let known = &mut *self.0.lock();
        known.evens_out = known.target.take().is_some_and(|target| target.evens_out);
    }

    /// See [`Recovery`](crate::splits::Recovery).
    pub fn for_recovery(&self) -> (Arc<Keepers>, bool) {
        let known = self.0.lock();
        (known.keepers.clone(), known.evens_out)
    }

    /// By rank, each worker's due share of the splits that the loop reads.
    pub fn capacities(&self, executor: &Executor, holdings: &[Holdings], slow: &SlowWorkers) -> Vec<u64> {
        let known = &mut *self.0.lock();
        if executor.start.epoch == 1 {
            known.first_shares = FirstShares::new(executor, holdings, slow);
        }
        known.first_shares.capacities(&executor.start)
    }

    /// One that a recovery has had to take back stays.
    fn block_slow_workers(&self, blocklist: &mut Blocklist, at_work: &[String]) {
        for (name, (since, absence)) in &self.0.lock().left_out {
            if since.elapsed() < *absence && !at_work.contains(name) {
                blocklist.block(name);
            }
        }
    }

    /// An epoch has ended, and another may follow.
    pub fn note_end(
        &self,
        executor: &Executor,
        LoopEnd { split_pool, leavers, .. }: &LoopEnd,
        cause: &RetryableFailure,
    ) {
        let known = &mut *self.0.lock();
        let notice = match cause {
            RetryableFailure::Lost { worker, .. } => leavers.peek(|it| it.get(worker).map(Instant::elapsed)),
            _ => None,
        };
        known.has_had_leavers |= leavers.peek(|leavers| !leavers.is_empty());
        known.has_lost_workers |= matches!(cause, RetryableFailure::Lost { .. });
        let named = |(&rank, &at): (&Rank, &Instant)| Some((executor.start.worker_group.get(rank)?.name.clone(), at));
        known.notices = leavers.peek(|leavers| leavers.iter().filter_map(named).collect());
        // An epoch that gives way lets its leaver exit, and in a rolling restart the next one then gives notice at once. So one
        // loss may justify one such epoch, and no second.
        known.short_notice = notice.filter(|&it| it < STANDBY_TIME + executor.start.extra_stay());
        known.last_short_notice = known.short_notice.or(known.last_short_notice);
        if let Some((target, keepers)) = known.half_prepared.take().filter(|_| notice.is_some()) {
            (known.target, known.keepers) = (Some(target), Arc::new(keepers));
        } else if !known.target.as_ref().is_some_and(|target| target.is_prepared) {
            known.keepers = Arc::new(Keepers::in_epoch(executor, split_pool));
        }
    }
}

/// Takes one epoch to its run's target.
pub(crate) struct Steering<'a> {
    pub setting: Setting<'a>,
    pub executor: &'a Executor,
    pub loop_end: &'a LoopEnd,
    pub course: &'a Course,
    pub custody: &'a Custody,
    /// How long it took to start the epoch's workers.
    pub start_time: Duration,
}

/// The standbys of one epoch that have failed.
struct Setbacks {
    count: u32,
    not_before: Instant,
    /// The run's, with those who were to blame.
    blocklist: Blocklist,
    /// Whether one has shown that the workers with another plan have more machines, and so should take the run over.
    is_outnumbered: bool,
}

impl Steering<'_> {
    /// Returns when the epoch should end.
    pub async fn run(self) {
        self.recall_notices();
        let repaid_at = Mutex::new(None);
        tokio::select! {
            biased;
            never = self.time_the_beginning(&repaid_at) => match never {},
            () = self.steer(&repaid_at) => {}
            never = Box::pin(self.make_second_copies()) => match never {},
        }
    }

    async fn steer(&self, repaid_at: &Mutex<Option<Instant>>) {
        let (lease, start, began) = (self.setting.lease, &self.executor.start, Instant::now());
        let (fleet, workers) = (&lease.service.fleet, start.worker_group.len());
        let (mut pace, mut watch) = (Pace::default(), shortage::Watch::new(&start.worker_group));
        let blocklist = self.setting.blocklist.clone();
        let mut setbacks = Setbacks { count: 0, not_before: began, blocklist, is_outnumbered: false };
        let (mut prepared_at, mut asked_at, mut uneven_since, mut leavers_seen) = (None, began, None, 0);
        let threads = start.worker_group.iter().map(|member| member.threads as u32).sum::<u32>().max(1);
        // A leaver hands its finished splits over, so only a shuffle is better begun again without it.
        let has_splits = self.executor.plan.tables_read_in_loop().any(|it| is_split_wise(&self.executor.plan, it));
        let short_notice =
            self.course.0.lock().short_notice.filter(|_| !has_splits && lease.record().fruitless_epochs() > 1);
        let (has_had_leavers, mut offered_since) = (self.course.0.lock().has_had_leavers, None);
        self.assume_speeds();
        loop {
            let is_news = async {
                match prepared_at {
                    None => _ = self.executor.until_prepared().await,
                    Some(_) => self.loop_end.leavers.until(|leavers| leavers.len() > leavers_seen).await,
                }
            };
            if timeout(LOOK_GAP, is_news).await.is_ok() && !self.executor.is_prepared() && prepared_at.is_none() {
                // The executor has left, and the epoch is about to end.
                sleep(LOOK_GAP).await;
            }
            if prepared_at.is_none() && self.executor.is_prepared() {
                (prepared_at, leavers_seen) = (Some(Instant::now()), 0);
                let known = &mut *self.course.0.lock();
                known.preparation = known.preparation.max(began.elapsed());
                tracing::debug!(run = start.run.id, epoch = start.epoch, after = ?began.elapsed(), "the loop begins");
            }
            let (leavers, record) = (self.loop_end.leavers.peek(Clone::clone), lease.record());
            let may_measure = leavers.is_empty() && !start.is_tight;
            let has_measured = may_measure && pace.look(self, began.elapsed()).await;

            let width = Width::exactly(Width::of(fleet, &record, self.setting.submission).wanted);
            let is_short = workers < width.wanted.min(fleet.known().len()) || self.loop_end.shortage.lock().is_some();
            let is_due = match watch.is_on_one_machine {
                true => began.elapsed() >= LEAST_AGE_ALONE && asked_at.elapsed() >= ASKING_GAP_ALONE,
                false => is_short && asked_at.elapsed() >= ASKING_GAP.max(ASKING_GAP_PER_WORKER * workers as u32),
            };
            let must_ask = (prepared_at.is_some() || short_notice.is_some())
                && !leavers.is_empty()
                && (leavers.len() > leavers_seen || asked_at.elapsed() >= ASKING_GAP);
            let mut available = None;
            if is_due || must_ask {
                let (service, submission) = (&lease.service, self.setting.submission);
                let mut blocklist = setbacks.blocklist.clone();
                if workers >= Width::least(fleet, &record, submission) + leavers.len() {
                    self.course.block_slow_workers(&mut blocklist, &record.workers);
                }
                let now =
                    worker_group::gather(service, &record.workers, width, submission, &blocklist, Leavers::Go).await;
                if is_due && watch.note(fleet, self.loop_end, &now, workers < width.wanted).await.is_break() {
                    return;
                }
                (asked_at, leavers_seen) = (Instant::now(), if must_ask { leavers.len() } else { leavers_seen });
                available = now.ok().map(|now| now.worker_group).filter(|now| must_ask || now.len() > workers);
                offered_since = offered_since.or(Some(asked_at)).filter(|_| available.is_some());
            }
            let available = available.or_else(|| has_measured.then(|| start.worker_group.clone()));
            // An epoch that computes saved versions again is not interrupted.
            if record.missing.is_some() || !(must_ask || (available.is_some() && Instant::now() >= setbacks.not_before))
            {
                continue;
            }

            let complete = self.loop_end.ledger.peek(|ledger| ledger.complete_through());
            let mean = prepared_at.map(|at: Instant| at.elapsed().div_f64((complete + 2 - start.first) as f64));
            let guess = if complete < start.first { start.demand.work.iteration / threads } else { Duration::ZERO };
            let iteration = pace.stretch.as_ref().map(|stretch| stretch.iteration).or(mean.map(|mean| mean.max(guess)));
            let iteration = match iteration {
                Some(_) if complete < start.first && !self.are_all_prepared().await => None,
                known => known,
            };
            let candidate =
                available.map(|it| self.candidate(&it, iteration.unwrap_or_default(), pace.stretch.as_ref()));
            if has_measured {
                let is_uneven = candidate.as_ref().is_some_and(|it| it.prospect.relief >= LEAST_RELIEF);
                // It has shown in two stretches by now.
                let earlier = pace.stretch.as_ref().and_then(|stretch| Instant::now().checked_sub(2 * stretch.length));
                uneven_since = uneven_since.or(earlier).filter(|_| is_uneven);
            }
            let lasted = uneven_since.map(|since| since.elapsed()).unwrap_or_default();
            // The wait for an epoch's first batch shows nothing that other workers would shorten. And a run whose last epoch has
            // saved nothing must spend nothing on growing before this one has got somewhere.
            let must_wait = self.loop_end.waits_for_input() || record.fruitless_epochs() > 1;
            let iteration = iteration.filter(|_| !(complete < start.first && leavers.is_empty() && must_wait));
            let mut left = record.last_version().saturating_sub(complete);
            // A move for speed must not count on iterations that `until` may spare the run.
            if prospect::is_wide(start)
                && start.demand.work.horizon == Horizon::Until
                && leavers.is_empty()
                && candidate.as_ref().is_some_and(|it| it.prospect.workers <= workers)
            {
                left = start.demand.work.after(complete, left).iterations;
            }
            let situation = Situation {
                workers,
                age: began.elapsed(),
                pace: iteration.map(|iteration| (iteration, left)),
                notice: leavers.values().min().map(Instant::elapsed),
                extra_stay: start.extra_stay(),
                coordinator_leaves: !fleet.takes_work(),
                short_notice,
                offered_for: has_had_leavers.then(|| offered_since.map(|since| since.elapsed()).unwrap_or_default()),
                prospect: candidate.as_ref().map(|it| Prospect { lasted, ..it.prospect }),
                failed_standbys: setbacks.count,
            };
            let step = policy::decide(&situation);
            tracing::debug!(run = start.run.id, ?situation, ?step, "a look at the target");
            // Where saving may be cut off, nothing would end the wait for it.
            let may_wait = situation.pace.is_some() && !watch.is_on_one_machine && candidate.is_some();
            let _standby = match (step, candidate) {
                (Step::Stay, _) => continue,
                (Step::StandBy, Some(candidate)) => match self.stand_by(&candidate, &situation, &mut setbacks).await {
                    Some(standby) => Some(standby),
                    None if setbacks.is_outnumbered => None,
                    None => {
                        leavers_seen = 0;
                        continue;
                    }
                },
                (Step::Switch, Some(candidate)) => {
                    self.aim_at(&candidate, None);
                    None
                }
                _ => None,
            };
            if step == Step::StandBy {
                self.use_extra_stay(repaid_at).await;
            }
            if may_wait {
                // The next coordinator needs most of this worker's time.
                let is_hurried = step == Step::HandOver && record.fruitless_epochs() == 0;
                _ = timeout(if is_hurried { PATIENCE } else { Duration::MAX }, self.loop_end.wind_down(lease)).await;
            }
            return;
        }
    }

    /// Others may still be building lost shards, which a standby would then have all workers scan for a second time.
    async fn are_all_prepared(&self) -> bool {
        let (fleet, start) = (&self.setting.lease.service.fleet, &self.executor.start);
        timeout(ASKING_GAP, fan_out::until_prepared(fleet, start, start::asked(start))).await == Ok(true)
    }

    /// In a rolling restart the next leaver follows at once, so a run whose epochs are dear to begin would do little else. The
    /// standby is ready meanwhile, so a death that ends the epoch lets the leaver go at no further cost.
    async fn use_extra_stay(&self, repaid_at: &Mutex<Option<Instant>>) {
        let Some(told_at) = self.loop_end.leavers.peek(|leavers| leavers.values().min().copied()) else { return };
        while told_at.elapsed() < self.usable_stay()
            && repaid_at.lock().is_none_or(|at| Instant::now() < at)
            && !self.loop_end.waits_for_input()
        {
            sleep(LOOK_GAP).await;
        }
    }

    /// For how long after its notice a leaver may be kept for the run's convenience. Some operators kill it before its stay is over.
    fn usable_stay(&self) -> Duration {
        let until_killed = self.course.0.lock().last_short_notice.unwrap_or(Duration::MAX);
        self.executor.start.extra_stay().min(until_killed / 2)
    }

    /// Any epoch must start its workers, fill the pipeline, and learn in its first version what the later ones use.
    async fn time_the_beginning(&self, repaid_at: &Mutex<Option<Instant>>) -> Infallible {
        self.executor.until_prepared().await;
        let prepared_at = Instant::now();
        self.loop_end.ledger.until(|ledger| ledger.complete_through() >= self.executor.start.first).await;
        *repaid_at.lock() = Some(prepared_at + BEGINNINGS_TO_REPAY * (self.start_time + prepared_at.elapsed()));
        pending().await
    }

    fn recall_notices(&self) {
        let (notices, worker_group) =
            (std::mem::take(&mut self.course.0.lock().notices), &self.executor.start.worker_group);
        self.loop_end.leavers.update(|leavers| {
            for (&rank, told_at) in leavers {
                *told_at = worker_group.get(rank).and_then(|it| notices.get(&it.name)).copied().unwrap_or(*told_at);
            }
        });
    }

    /// The layout has what an earlier coordinator has found out.
    fn assume_speeds(&self) {
        let start = &self.executor.start;
        let mut capacities = start.capacities.clone();
        let median = *capacities.select_nth_unstable(start.capacities.len() / 2).1 as f64;
        let speeds = &mut self.course.0.lock().speeds;
        for (Member { name, .. }, &capacity) in start.worker_group.iter().zip(&start.capacities) {
            speeds.assume(name, capacity as f64 / median);
        }
    }

    fn aim_at(&self, Candidate { record, left_out, goes_by_speed, .. }: &Candidate, prepared: Option<Keepers>) {
        let (known, is_prepared) = (&mut *self.course.0.lock(), prepared.is_some());
        if *goes_by_speed {
            known.first_shares = FirstShares::default();
        }
        for name in left_out {
            let absence = known.left_out.get(name).map_or(FIRST_ABSENCE, |(_, before)| before.saturating_mul(2));
            known.left_out.insert(name.clone(), (Instant::now(), absence));
            tracing::info!(run = record.run.id, worker = name, ?absence, "a slow worker is left out");
        }
        let evens_out = !is_prepared && self.loop_end.leavers.peek(|leavers| leavers.is_empty());
        known.target =
            Some(Target { workers: record.workers.clone(), layout: record.layout.clone(), is_prepared, evens_out });
        prepared.into_iter().for_each(|keepers| known.keepers = Arc::new(keepers));
    }

    /// Gives nothing if the standby fails, or must make way for a leaver's.
    async fn stand_by(
        &self,
        candidate: &Candidate<'_>,
        situation: &Situation,
        setbacks: &mut Setbacks,
    ) -> Option<standby::Standby<'_>> {
        let (present, Candidate { start, rows, deal, .. }) = (&self.executor.start, candidate);
        let (ranks, fleet) = (rows.ranks_in(&start.worker_group), &self.setting.lease.service.fleet);
        let is_relieved =
            |&rank: &usize| ranks[rank].is_none_or(|new| start.capacities[new] + 1 < present.capacities[rank]);
        let relieved =
            Vec::from_iter((0..ranks.len()).filter(is_relieved).map(|rank| &present.worker_group[rank].name));
        let (run, workers) = (&start.run.id, start.worker_group.len());
        tracing::info!(run, workers, ?relieved, "shards move to a standby");
        let is_outdated = async {
            match situation.notice {
                Some(notice) => sleep((STANDBY_TIME + situation.extra_stay).saturating_sub(notice)).await,
                None => self.loop_end.leavers.until(|leavers| !leavers.is_empty()).await,
            }
        };
        let (names, layout) = (candidate.record.workers.clone(), candidate.record.layout.clone());
        let target = Target { workers: names, layout, is_prepared: false, evens_out: false };
        self.course.0.lock().half_prepared =
            situation.notice.map(|_| (target, rows.keepers(&start.worker_group, deal)));
        // What has failed may have been the source, or the room for the tables that reading needs.
        let may_read = setbacks.count == 0;
        let time_to_spare = situation.notice.map_or(Duration::ZERO, |it| self.usable_stay().saturating_sub(it) / 2);
        let outcome = tokio::select! {
            biased;
            outcome = Box::pin(standby::prepare(self.setting, (self.executor, self.loop_end), start.clone(), (rows, deal), (may_read, time_to_spare))) => Some(outcome),
            () = is_outdated => None,
        };
        self.course.0.lock().half_prepared = None;
        match outcome? {
            Ok((standby, keepers)) => {
                self.aim_at(candidate, Some(keepers));
                self.course.0.lock().moves_for_speed += u32::from(situation.notice.is_none() && !relieved.is_empty());
                Some(standby)
            }
            Err((reporter, cause)) => {
                let reporter = reporter.min(workers - 1);
                tracing::warn!(run, reporter = start.worker_group[reporter].name, ?cause, "the standby is given up");
                use RetryableFailure::{CannotSpill, FetchTooLarge, NoRoom, OtherPlan};
                self.course.0.lock().has_lacked_room |= matches!(cause, NoRoom(_) | CannotSpill(_) | FetchTooLarge);
                setbacks.blocklist.note(fleet, &start.worker_group, reporter, &cause);
                setbacks.is_outnumbered = matches!(cause, OtherPlan)
                    && !setbacks.blocklist.other_plans.outnumbering(&fleet.known(), &present.worker_group).is_empty();
                setbacks.not_before = Instant::now() + ASKING_GAP * (1 << setbacks.count.min(MOST_DOUBLINGS));
                setbacks.count += 1;
                None
            }
        }
    }
}
