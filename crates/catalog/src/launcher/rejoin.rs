//! The way back into a working cluster: leave it, come back empty as a learner, catch up, and only then get a vote.
//!
//! etcd cannot swap one voter for another, so meanwhile the cluster has one fewer. Members therefore leave one at a time, and note
//! it on their disks first. If the quorum is then lost, a member takes its data back, and helps to rebuild it (see `decide`).

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep, timeout};

use super::{
    LOOK_AROUND_AFTER, Launcher, POLL, PROBE_WITHIN,
    decide::Step,
    disk::History,
    generation,
    membership::{self, Learner},
    process::Start,
    report::Stage,
    scrub,
};
use crate::etcd::endpoint::Endpoint;

const CATCH_UP_WITHIN: Duration = Duration::from_secs(120);
/// Voters that have had no quorum for so long may hang, and a learner holds up their rebuild.
const SLOW_VOTERS_WITHIN: Duration = Duration::from_secs(15);
const RESTART_AFTER_SNAPSHOT: Duration = Duration::from_millis(400);

impl Launcher {
    /// Returns when etcd is no longer running.
    pub(super) async fn rejoin(&mut self, through: usize) -> anyhow::Result<()> {
        self.enter(Stage::Learning);
        // Each says so before it looks, so of two that come together at least one sees the other.
        let reports = self.reports().await;
        let learners = reports.iter().flatten().filter(|it| it.stage == Stage::Learning).count();
        ensure!(learners == 1, "another member is catching up");
        let incarnation = self.peers.report(through).await.and_then(|report| report.incarnation);
        let learner = self.become_learner(&self.peers.endpoint(through), generation::current(&reports)).await?;
        let own = *self.report.lock();
        // Only now: a majority of the others have logged the change, and so all that came before it.
        self.update(|report| (report.log, report.history) = (None, History::default()));
        self.on_disk(move |disk| disk.make_room_for_learner(own.log.is_some() && !own.is_foreign)).await?;

        // etcd serves nothing until it has applied its own announcement. If that arrives inside a snapshot, it goes
        // unnoticed, and is repeated only after seven seconds. A restart repeats it at once.
        let mut is_stalled = false;
        let first_run = async |launcher: &mut Launcher| {
            let disk = launcher.disk.clone();
            let stall = async {
                while !disk.has_snapshot() {
                    sleep(POLL).await;
                }
                sleep(RESTART_AFTER_SNAPSHOT).await;
            };
            tokio::select! {
                outcome = launcher.catch_up() => outcome?,
                () = stall => {
                    is_stalled = true;
                    return Ok(());
                }
            }
            launcher.vote(&learner, incarnation).await
        };
        self.run_etcd(Start::Join(learner.members.clone()), first_run).await?;
        if !is_stalled {
            return Ok(());
        }
        let second_run = async |launcher: &mut Launcher| {
            launcher.catch_up().await?;
            launcher.vote(&learner, incarnation).await
        };
        self.run_etcd(Start::FromDisk, second_run).await
    }

    async fn become_learner(&self, through: &Endpoint, generation: u64) -> anyhow::Result<Learner> {
        let departure =
            timeout(self.change_within(), membership::plan_departure(&self.peers, through, generation)).await;
        let departure = departure.context("the list of members did not come")??;
        self.bind_to(generation).await?;
        // A member that has lost its log may have taken writes with it, until the others have logged its removal.
        if self.report.lock().log.is_some() {
            self.note_vote(departure.vote).await?;
        }
        let learner = timeout(self.change_within(), membership::add_learner(&self.peers, through, &departure)).await;
        let learner = learner.context("the change of members was not answered")??;
        self.note_vote(departure.vote).await?;
        Ok(learner)
    }

    /// Raft silently drops a change of members while another is under way, or while it has no leader. So the first wait
    /// is short, and only grows in case the disks are slow.
    fn change_within(&self) -> Duration {
        Duration::from_millis(500) * 2u32.pow(self.failed_attempts.min(5))
    }

    /// Waits until etcd answers. Its announcement is behind all earlier entries, so it then has them all.
    async fn catch_up(&mut self) -> anyhow::Result<()> {
        let own = self.peers.endpoint(self.peers.me);
        self.while_there_is_a_quorum(async |_| own.status().await.is_ok()).await
    }

    async fn vote(&mut self, learner: &Learner, incarnation: Option<u64>) -> anyhow::Result<()> {
        // What it has learnt is a copy of the leader's file, with any damage that the leader has not yet found.
        if let Some(damage) = scrub::pass(&self.peers.endpoint(self.peers.me), &[], Duration::ZERO).await? {
            return Err(damage.into());
        }
        // Before it has a vote, or an election just afterwards would look like a restart of the cluster.
        self.update(|report| report.incarnation = incarnation);
        self.while_there_is_a_quorum(async |through| learner.promote(through).await).await?;
        self.watch().await
    }

    /// Repeats `attempt`, which is given a member with a quorum, until it succeeds.
    async fn while_there_is_a_quorum(&mut self, attempt: impl AsyncFn(&Endpoint) -> bool) -> anyhow::Result<()> {
        let began = Instant::now();
        let (mut quorum_at, mut hopeful_at) = (began, began);
        loop {
            if let Step::Rejoin(through) = self.next_step().await {
                if timeout(PROBE_WITHIN, attempt(&self.peers.endpoint(through))).await == Ok(true) {
                    return Ok(());
                }
                (quorum_at, hopeful_at) = (Instant::now(), Instant::now());
            } else if quorum_at.elapsed() + LOOK_AROUND_AFTER < SLOW_VOTERS_WITHIN && self.are_voters_running().await {
                hopeful_at = Instant::now();
            }
            ensure!(hopeful_at.elapsed() < LOOK_AROUND_AFTER, "the quorum was lost while this member caught up");
            ensure!(began.elapsed() < CATCH_UP_WITHIN, "this member did not catch up in time");
            sleep(POLL).await;
        }
    }

    /// Whether a majority, without this member, have been running ever since they had a quorum. They are then only slow, or
    /// out of touch. To begin again would not help them, and on a slow machine no attempt might ever get to its end.
    async fn are_voters_running(&self) -> bool {
        let reports = self.peers.reports_of_others().await;
        let running = reports.iter().flatten().filter(|it| it.stage != Stage::Learning && it.incarnation.is_some());
        running.count() > self.peers.len() / 2
    }
}
