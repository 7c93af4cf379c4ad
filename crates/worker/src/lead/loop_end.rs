//! Loop End, and the back edge: as soon as a version of the state is made, it goes to every worker in an `Open`.
//!
//! This is all the control that an iteration needs. It never waits for the catalog, and waits for saving only at the
//! ledger's bound on unsaved versions.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use baton_protocol::{
    BEFORE_LOOP, Digest, Rank, Version,
    checkpoint::{Head, VersionOutput},
    failure::Failure,
    ledger::Ledger,
    record::RunRecord,
    view::Phase,
};
use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    crew::Shortage,
    leftovers::Leftovers,
    streams::{Batches, announce_batches, await_batches, share_out_batches},
    tenure::Tenure,
};
use crate::{
    cluster::outages,
    inputs::{self, Doubt, Verdict},
    message::{Fault, Open, Setback, Work},
    share::{Share, evaluate_until},
    shared::Shared,
    submission::Submission,
};

const SAVED_POLL: Duration = Duration::from_millis(10);

pub(crate) struct LoopEnd {
    /// A state is an Arrow IPC stream for each table. An output comes with the digest of its rows.
    pub ledger: Shared<Ledger<Vec<Bytes>, (VersionOutput, Digest)>>,
    pub leftovers: Leftovers,
    /// Whether the epoch's plan carries errors as values. Only then does a failed expression fail the run.
    pub(super) tracks_errors: bool,
    pub batches: Batches,
    workers: usize,
    has_begun: Mutex<bool>,
    /// Whether the epoch computes saved versions again. A reader's word that a file is missing does not make it so.
    is_replaying: Mutex<bool>,
    /// The first that was reported.
    setback: Shared<Option<(Rank, Setback)>>,
    /// The earliest version that needs a column which the plan left out, and who reported it.
    outgrown_at: Mutex<Option<(Version, Rank)>>,
    /// For each version, the first read that has failed and has not been looked into, and who reported it.
    doubts: Shared<BTreeMap<Version, (Rank, Doubt)>>,
    /// Why nothing can be saved, if that is so.
    pub(super) obstacle: Mutex<Option<String>>,
    pub(super) shortage: Mutex<Option<Shortage>>,
    /// The batch of a stream that the next version waits for.
    awaited: Mutex<Option<String>>,
}

impl LoopEnd {
    pub(super) fn new(workers: usize, tracks_errors: bool) -> Self {
        let (leftovers, has_begun, is_replaying, setback, obstacle, awaited) = Default::default();
        Self {
            ledger: Shared::new(Ledger::new(workers, 1, 0)),
            leftovers,
            outgrown_at: Mutex::default(),
            tracks_errors,
            batches: Batches::default(),
            doubts: Shared::default(),
            workers,
            has_begun,
            is_replaying,
            setback,
            obstacle,
            shortage: Mutex::default(),
            awaited,
        }
    }

    /// Puts the checkpoint's states back on the back edge, and opens the work before the loop.
    pub(super) fn begin(&self, share: &Arc<Share>, head: &Head, mut common: Work, mut own: Vec<Work>) {
        common.with_leftovers = self.leftovers.hold_back(share, &mut own);
        self.ledger.update(|ledger| {
            *ledger = Ledger::new(self.workers, share.plan.graph.in_flight, head.version).with_relays(share.has_grid());
            (head.version + 1..)
                .zip(&head.pending)
                .for_each(|(version, state)| ledger.set_state(version, state.clone()));
        });
        *self.has_begun.lock() = true;
        share.open_everywhere(&Open { version: BEFORE_LOOP, last: false, state: Vec::new(), work: common }, own);
    }

    pub(super) fn has_begun(&self) -> bool {
        *self.has_begun.lock()
    }

    /// Opens one version after another, up to `stop_after` if that is given.
    pub(super) async fn run(
        &self,
        share: &Arc<Share>,
        submission: &Submission,
        stop_after: Option<Version>,
    ) -> Infallible {
        *self.is_replaying.lock() = stop_after.is_some();
        join(self.open_versions(share, submission, stop_after), self.settle_doubts(share)).await.0
    }

    /// Turns each failed read into the run's error or a setback, as the other workers' tries at it show.
    async fn settle_doubts(&self, share: &Share) -> Infallible {
        loop {
            let first = |doubts: &mut BTreeMap<Version, (Rank, Doubt)>| {
                doubts.first_key_value().map(|(v, it)| (*v, it.clone()))
            };
            let (version, (reporter, Doubt { input, error, probe })) = self.doubts.wait(first).await;
            let scope = share.start.definition.outage_scope();
            let fault = match inputs::inquire(share.data_root(), &share.start.crew, &probe, scope).await {
                Verdict::Certain(error) => Fault::of_input(&input, &error),
                Verdict::Local => Fault::unreadable(&input, &error),
            };
            self.fault(reporter, version, fault);
            self.doubts.update(|doubts| doubts.remove(&version));
        }
    }

    async fn open_versions(
        &self,
        share: &Arc<Share>,
        submission: &Submission,
        stop_after: Option<Version>,
    ) -> Infallible {
        loop {
            let openable = |ledger: &mut Ledger<_, _>| {
                ledger.openable().filter(|(version, _)| stop_after.is_none_or(|last| *version <= last))
            };
            let (version, state) = self.ledger.wait(openable).await;
            if let Err(fault) = self.open(share, submission, version, &state).await {
                if let Fault::Setback(Setback::Unreadable(_)) = fault {
                    outages::note(&share.node, &share.start.definition.data);
                }
                self.fault(share.start.lead, version, fault);
                return std::future::pending().await;
            }
        }
    }

    /// Opens no further version, and waits until those under way are saved, so that the next epoch has none to do again.
    pub(super) async fn wind_down(&self, tenure: &Tenure) {
        let newest = self.ledger.update(Ledger::wind_down);
        while tenure.record().saved_version() < newest {
            sleep(SAVED_POLL).await;
        }
    }

    /// A worker cannot finish a version.
    pub fn fault(&self, reporter: Rank, version: Version, fault: Fault) {
        match fault {
            Fault::Evaluation(cause) if self.tracks_errors => self.fault(reporter, version, Fault::Invalid(cause)),
            Fault::Evaluation(_) => self.fault(reporter, version, Fault::Setback(Setback::UntrackedError)),
            Fault::Invalid(error) => {
                let failure = Failure::from(error);
                let failure = if version == BEFORE_LOOP { failure } else { failure.in_iteration(version) };
                self.ledger.update(|ledger| ledger.fail(version, failure));
            }
            Fault::Setback(Setback::PrunedColumn) => self.ledger.update(|ledger| {
                ledger.wind_down();
                let (mut earliest, reported) = (self.outgrown_at.lock(), (version, reporter.min(self.workers - 1)));
                *earliest = Some(earliest.map_or(reported, |earliest| earliest.min(reported)));
            }),
            Fault::Doubt(doubt) => self.doubts.update(|doubts| {
                doubts.entry(version).or_insert((reporter, *doubt));
            }),
            Fault::Setback(setback) => self.setback.update(|first| {
                first.get_or_insert((reporter.min(self.workers - 1), setback));
            }),
        }
    }

    /// Waits for a reason to end the epoch. A missing column is one only once all earlier versions are saved: the next
    /// plan reads more of the inputs, and if that is damaged, the run must fail in the same iteration every time.
    pub(super) async fn setback(&self) -> (Rank, Setback) {
        let is_due =
            |ledger: &mut Ledger<_, _>| self.outgrown_at.lock().filter(|(at, _)| *at <= ledger.saved_through() + 1);
        tokio::select! {
            biased;
            first = self.setback.wait(|setback| setback.clone()) => first,
            (_, reporter) = self.ledger.wait(is_due) => (reporter, Setback::PrunedColumn),
        }
    }

    /// Tells the user what the run is waiting for.
    pub(super) fn report(&self, record: &mut RunRecord) {
        let (left_out, one_machine) = match self.shortage.lock().clone() {
            Some(Shortage::LeftOut(reason)) => (Some(reason), None),
            Some(Shortage::OneMachine(reason)) => (None, Some(reason)),
            None => (None, None),
        };
        match self.obstacle.lock().clone().or(one_machine) {
            Some(obstacle) => record.report(Phase::Paused, Some(obstacle)),
            None => {
                let mut reason = self.awaited.lock().clone().or(record.trouble.reason());
                if *self.is_replaying.lock() {
                    let detail = reason.map(|reason| format!("; {reason}")).unwrap_or_default();
                    reason = Some(format!("saved versions are out of reach, and are being computed again{detail}"));
                }
                let probation = "a worker crashed while it was at work, so it is being tried on one worker";
                let left_out = record.suspicion.probation.as_ref().map(|_| probation.to_owned()).or(left_out);
                let reason = match (reason, left_out) {
                    (Some(reason), Some(left_out)) => Some(format!("{reason}; {left_out}")),
                    (reason, left_out) => reason.or(left_out),
                };
                record.report(Phase::Running, reason);
            }
        }
    }

    async fn open(
        &self,
        share: &Arc<Share>,
        submission: &Submission,
        version: Version,
        state: &[Bytes],
    ) -> Result<(), Fault> {
        let graph = &share.plan.graph;
        let may_settle = graph.until.is_some() && version > graph.in_flight;
        let last = version == graph.iterations || (may_settle && evaluate_until(share, version, state).await?);
        let batches = await_batches(share, submission, &self.batches, version, &self.awaited).await?;
        self.ledger.update(|ledger| ledger.open(version, last));
        let open = Open { version, last, state: state.to_vec(), work: Work::default() };
        share.open_everywhere(&open, share_out_batches(share, version, &batches));
        if !last {
            announce_batches(share, submission, version);
        }
        Ok(())
    }
}
