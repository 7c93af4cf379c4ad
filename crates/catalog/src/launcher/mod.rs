//! Keeps one etcd member running, and brings it back safely after whatever happened to it or its disk.
//!
//! Each launcher reports its stage and the end of its log to the others. `decide` turns the reports into a step, and
//! this file carries the step out. Whenever etcd stops, for whatever reason, it all begins again with a look at the
//! disk.

mod browsers;
mod crashes;
mod decide;
mod disk;
mod divergence;
mod generation;
mod hangs;
mod import;
mod membership;
mod peers;
mod presence;
mod process;
mod rejoin;
mod release;
mod report;
mod scrub;
mod stamping;
#[cfg(target_os = "linux")]
mod watchdog;

use std::{net::SocketAddr, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{bail, ensure};
use parking_lot::Mutex;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::{Instant, sleep, timeout},
};

use self::{
    crashes::Crashes,
    decide::{GIVE_UP_CRASHING_AFTER, Step, decide},
    disk::{Damage, Disk, Inspection},
    peers::Peers,
    presence::Presence,
    process::{Etcd, Start},
    report::{Exit, Report, Stage, Vote},
};
use crate::{
    Options,
    http::{self, Port},
};

const POLL: Duration = Duration::from_millis(40);
const PROBE_EVERY: Duration = Duration::from_millis(250);
const PROBE_WITHIN: Duration = Duration::from_secs(1);
/// An election takes less, so a member that lacks a quorum for this long looks around.
const LOOK_AROUND_AFTER: Duration = Duration::from_secs(3);
/// A member that stays outside a working quorum for this long knows too few of its members to find its way back.
const LEFT_OUT_AFTER: Duration = Duration::from_secs(15);

pub(crate) async fn serve(options: &Options) -> anyhow::Result<()> {
    let peers = Peers::new(options, release::installed().await?)?;
    let listener = http::listen(&peers.address(peers.me, Port::Launchers).to_string()).await?;
    let addresses = (0..peers.len()).map(|member| peers.address(member, Port::Peers).to_string());
    let disk = Disk { root: options.dir.clone(), peers: addresses.collect(), release: peers.release };
    let Inspection { log, is_foreign, history } = disk.recover();
    let report = Arc::new(Mutex::new(Report {
        stage: Stage::Waiting,
        log,
        is_foreign,
        history,
        vote: Some(disk.vote()),
        exit: None,
        incarnation: None,
        unwritten_stamp: None,
        is_rebuilding: false,
        generation: Some(disk.generation()),
    }));
    let presence = Arc::<Presence>::default();
    let (router, bound) = (peers.router(report.clone(), presence.clone()), listener.local_addr()?);
    let (mut terminate, own) = (signal(SignalKind::terminate())?, peers.clone());
    let mut launcher = Launcher {
        peers,
        bound,
        disk,
        report,
        presence,
        most_present: 0,
        waiting_since: Instant::now(),
        failed_attempts: 0,
        crashes: Crashes::default(),
        has_started_from_disk: false,
    };
    tokio::select! {
        outcome = http::serve(listener, options, router) => outcome,
        outcome = launcher.run() => outcome,
        () = async {
            terminate.recv().await;
            let _ = timeout(PROBE_WITHIN, membership::hand_over_lead(&own)).await;
        } => baton_host::crash::die_by(SignalKind::terminate().as_raw_value()),
    }
}

struct Launcher {
    peers: Peers,
    bound: SocketAddr,
    disk: Disk,
    report: Arc<Mutex<Report>>,
    presence: Arc<Presence>,
    /// The most members that have answered at once, since there last was a quorum or no majority.
    most_present: usize,
    waiting_since: Instant,
    /// The steps that have failed since this member was last part of a quorum.
    failed_attempts: u32,
    crashes: Crashes,
    /// Whether etcd was started without a quorum to learn from, and no new incarnation has begun since.
    has_started_from_disk: bool,
}

impl Launcher {
    async fn run(&mut self) -> anyhow::Result<()> {
        let (mut last_step, mut last_error) = (None, String::new());
        loop {
            let step = self.next_step().await;
            if last_step.replace(step) != Some(step) {
                tracing::info!("etcd member {}: {step}", self.peers.address(self.peers.me, Port::Clients));
            }
            if let Step::Wait(_) | Step::StandBy(_) = step {
                sleep(POLL).await;
                continue;
            }
            let outcome = self.take(step).await;
            self.update(|report| (report.incarnation, report.unwritten_stamp) = (None, None));
            if let Some(&damage) = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref) {
                self.give_up_data(damage).await;
            }
            // The disk first: an empty member that waits is one that the others may do without.
            let Inspection { log, is_foreign, history } = self.on_disk(Disk::recover).await;
            self.update(|it| {
                *it = Report { stage: Stage::Waiting, log, is_foreign, history, is_rebuilding: false, ..*it }
            });
            if let Err(error) = outcome {
                if std::mem::replace(&mut last_error, format!("{error:#}")) != last_error {
                    tracing::warn!("etcd member will try again: {last_error}");
                }
                self.await_writable_disk().await;
                // Partly at random, so that two members that got in each other's way do not do so again.
                self.failed_attempts += 1;
                sleep(POLL * (rand::random_range(1..5) + self.failed_attempts.min(7).pow(2))).await;
            }
        }
    }

    async fn await_writable_disk(&mut self) {
        while let Err(error) = self.on_disk(Disk::probe).await
            && error.kind() != std::io::ErrorKind::StorageFull
        {
            if !self.presence.refuses_writes.swap(true, Relaxed) {
                tracing::warn!("etcd member stays away until its disk takes writes: {error}");
            }
            sleep(PROBE_WITHIN).await;
            self.waiting_since = Instant::now();
        }
        self.presence.refuses_writes.store(false, Relaxed);
    }

    async fn give_up_data(&mut self, damage: Damage) {
        self.crashes = Crashes::default();
        if let Err(error) = self.on_disk(Disk::set_aside).await {
            tracing::warn!("cannot set etcd's damaged data aside: {error}");
        }
        // The majority may be copies of one bad disk, so the workers must be asked for whatever it lacks.
        if damage == Damage::Diverged {
            for other in self.peers.others() {
                if self.peers.endpoint(other).remove_stamp().await.is_ok() {
                    break;
                }
            }
        }
    }

    async fn reports(&self) -> Vec<Option<Report>> {
        let own = *self.report.lock();
        self.peers.reports(own).await
    }

    async fn next_step(&mut self) -> Step {
        let (peers, own) = (&self.peers, *self.report.lock());
        let reports = peers.reports(own).await;
        let generation = generation::current(&reports);
        if own.stage == Stage::Waiting
            && own.generation < Some(generation)
            && let Err(error) = self.bind_to(generation).await
        {
            tracing::warn!("cannot note the cluster's rebuild: {error:#}");
            sleep(PROBE_WITHIN).await;
        }
        let present = reports.iter().flatten().count();
        let has_quorum = reports.iter().flatten().any(|report| report.serves(generation));
        if has_quorum || present <= peers.len() / 2 || present > self.most_present {
            (self.most_present, self.waiting_since) = (if has_quorum { 0 } else { present }, Instant::now());
        }
        // No start can disprove a crash on a replaced log. So if the others do not manage without it, it gets another chance.
        if own.is_replaced(generation)
            && self.waiting_since.elapsed() >= GIVE_UP_CRASHING_AFTER
            && !reports.iter().flatten().any(|report| report.is_rebuilding)
        {
            self.update(|report| report.exit = None);
        }
        decide(&reports, peers.me, self.waiting_since.elapsed())
    }

    /// Returns when etcd is no longer running.
    async fn take(&mut self, step: Step) -> anyhow::Result<()> {
        let installed = release::installed().await?;
        ensure!(installed == self.peers.release, "etcd {installed} has been installed; restart `baton catalog`");
        self.has_started_from_disk = !matches!(step, Step::Rejoin(_));
        let start = match step {
            Step::Wait(_) | Step::StandBy(_) => return Ok(()),
            Step::Yield => return Ok(self.on_disk(Disk::set_aside).await?),
            Step::Rejoin(through) => return self.rejoin(through).await,
            Step::Import => return self.import().await,
            Step::Found => {
                self.enter(Stage::Founding);
                self.on_disk(Disk::set_aside).await?;
                self.bind_to(0).await?;
                Start::New
            }
            Step::Resume => {
                self.prepare_start_from_disk(false).await?;
                Start::FromDisk
            }
            Step::Rebuild => {
                self.prepare_start_from_disk(true).await?;
                self.on_disk(Disk::commit_all).await?;
                Start::Alone
            }
        };
        self.run_etcd(start, async |launcher| launcher.watch().await).await
    }

    async fn prepare_start_from_disk(&self, is_rebuilding: bool) -> anyhow::Result<()> {
        // Each says so before it looks, so that the old cluster and a rebuilt one never both start.
        self.update(|report| (report.stage, report.is_rebuilding) = (Stage::Seeking, is_rebuilding));
        let reports = self.reports().await;
        let others = Vec::from_iter(self.peers.others().map(|other| reports[other]));
        let is_in_the_way = |other: &Report| other.is_rebuilding || is_rebuilding && other.runs_with_a_vote();
        ensure!(!others.iter().flatten().any(is_in_the_way), "another member has started meanwhile");
        self.on_disk(Disk::adopt).await?;
        if is_rebuilding {
            self.begin_generation(&reports).await?;
        }
        if others.contains(&None) {
            self.on_disk(Disk::skip_forgotten_terms).await?;
        }
        Ok(())
    }

    /// Runs etcd until it exits, which is an error, or until `attend` returns.
    async fn run_etcd(
        &mut self,
        start: Start,
        attend: impl AsyncFnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut etcd = Etcd::start(&self.peers, self.bound, &self.disk.data(), start).await?;
        tokio::select! {
            status = etcd.exit() => {
                let status = status?;
                let exit = if status.success() { Exit::Removed } else { Exit::Crashed };
                // A learner's end says nothing about any disk that counts.
                self.update(|report| report.exit = (report.stage != Stage::Learning).then_some(exit));
                ensure!(exit == Exit::Crashed, "etcd stopped, as its data is from an earlier membership");
                // A signal comes from outside, and says nothing about the data.
                if status.code().is_some() && self.report.lock().stage == Stage::Seeking {
                    drop(etcd);
                    self.enter(Stage::Waiting);
                    ensure!(!self.is_data_to_blame().await, Damage::Crashes);
                }
                bail!("etcd stopped: {status}")
            }
            outcome = attend(self) => {
                etcd.stop().await;
                outcome
            }
        }
    }

    /// Returns when etcd must stop.
    async fn watch(&mut self) -> anyhow::Result<()> {
        let (peers, disk, report) = (self.peers.clone(), self.disk.clone(), self.report.clone());
        tokio::select! {
            () = hangs::until_hung(&peers, &report) => bail!("etcd has answered nothing for {:?}", hangs::HUNG_AFTER),
            damage = scrub::until_damaged(&peers) => Err(damage.into()),
            () = divergence::until_overruled(&peers, &disk, &report) => bail!("its log has diverged from the cluster's"),
            outcome = self.watch_quorum() => outcome,
        }
    }

    /// Tells the others whether this member has a quorum. Returns if it has none, and must stop for one to come about.
    async fn watch_quorum(&mut self) -> anyhow::Result<()> {
        let own = self.peers.endpoint(self.peers.me);
        let (mut quorum_at, mut left_out_since) = (Instant::now(), None);
        loop {
            if let Ok(Ok(())) = timeout(PROBE_WITHIN, self.probe_and_stamp()).await {
                if self.report.lock().stage != Stage::Serving {
                    self.on_disk(Disk::mark_voter).await?;
                    self.note_vote(Vote::Kept).await?;
                    tracing::info!("etcd member {}: part of a quorum", own.address);
                }
                self.update(|report| (report.stage, report.exit, report.is_rebuilding) = (Stage::Serving, None, false));
                (quorum_at, left_out_since) = (Instant::now(), None);
                (self.most_present, self.failed_attempts, self.crashes) = (0, 0, Crashes::default());
                sleep(PROBE_EVERY).await;
                continue;
            }
            if self.report.lock().stage != Stage::Founding {
                self.enter(Stage::Seeking);
                if quorum_at.elapsed() > LOOK_AROUND_AFTER
                    && !self.report.lock().is_rebuilding
                    && self.must_stop(&mut left_out_since).await
                {
                    return Ok(());
                }
            }
            sleep(POLL).await;
        }
    }

    /// The step itself is decided again once etcd has stopped, when the log can grow no more.
    async fn must_stop(&mut self, left_out_since: &mut Option<Instant>) -> bool {
        if let Ok(position) = self.on_disk(Disk::position).await {
            self.update(|report| report.log = Some(position));
        }
        let step = self.next_step().await;
        *left_out_since = matches!(step, Step::Rejoin(_)).then(|| left_out_since.unwrap_or_else(Instant::now));
        matches!(step, Step::StandBy(_) | Step::Yield | Step::Rebuild)
            || left_out_since.is_some_and(|since| since.elapsed() > LEFT_OUT_AFTER)
    }

    async fn note_vote(&self, vote: Vote) -> anyhow::Result<()> {
        self.on_disk(move |disk| disk.mark_vote(vote)).await?;
        self.update(|report| report.vote = Some(vote));
        Ok(())
    }

    fn enter(&self, stage: Stage) {
        self.update(|report| report.stage = stage);
    }

    fn update(&self, change: impl FnOnce(&mut Report)) {
        change(&mut self.report.lock());
    }

    async fn on_disk<T: Send + 'static>(&self, work: impl FnOnce(&Disk) -> T + Send + 'static) -> T {
        let presence = self.presence.clone();
        on_disk(&self.disk, move |disk| presence.attend(|| work(disk))).await
    }
}

/// On another thread, so that a slow disk does not make this launcher look absent.
async fn on_disk<T: Send + 'static>(disk: &Disk, work: impl FnOnce(&Disk) -> T + Send + 'static) -> T {
    let disk = disk.clone();
    tokio::task::spawn_blocking(move || work(&disk)).await.expect("work on the disk does not panic")
}
