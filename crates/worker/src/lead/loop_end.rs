//! Loop End, and the back edge: as soon as a version of the state is made, it goes to every worker in an `Open`.
//!
//! This is all the control that an iteration needs. It never waits for the catalog, and waits for saving only at the
//! ledger's bound on unsaved versions.

use std::{convert::Infallible, sync::Arc};

use baton_connectors::File;
use baton_plan::{Scope, Source};
use baton_protocol::{
    BEFORE_LOOP, Digest, Rank, Version,
    balance::{Job, balance},
    checkpoint::{Head, VersionOutput},
    ledger::Ledger,
    record::RunRecord,
    view::Phase,
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::preparation::MAX_SPLIT_BYTES;
use crate::{
    message::{Fault, Open, Piece, Setback, Work},
    share::{Share, evaluate_until},
    shared::Shared,
    submission::Submission,
};

pub(crate) struct LoopEnd {
    /// A state is an Arrow IPC stream for each table. An output comes with the digest of its rows.
    pub ledger: Shared<Ledger<Vec<Bytes>, (VersionOutput, Digest)>>,
    workers: usize,
    has_begun: Mutex<bool>,
    /// The first that was reported.
    setback: Shared<Option<(Rank, Setback)>>,
    /// Why nothing can be saved, if that is so.
    pub(super) obstacle: Mutex<Option<String>>,
    /// The batch of a stream that the next version waits for.
    awaited: Mutex<Option<String>>,
}

impl LoopEnd {
    pub(super) fn new(workers: usize) -> Self {
        let (has_begun, setback, obstacle, awaited) = Default::default();
        Self { ledger: Shared::new(Ledger::new(workers, 1, 0)), workers, has_begun, setback, obstacle, awaited }
    }

    /// Puts the checkpoint's states back on the back edge, and opens the work before the loop.
    pub(super) fn begin(&self, share: &Arc<Share>, head: &Head, common: Work, own: Vec<Work>) {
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
        loop {
            let openable = |ledger: &mut Ledger<_, _>| {
                ledger.openable().filter(|(version, _)| stop_after.is_none_or(|last| *version <= last))
            };
            let (version, state) = self.ledger.wait(openable).await;
            if let Err(fault) = self.open(share, submission, version, &state).await {
                self.fault(share.start.lead, version, fault);
                return std::future::pending().await;
            }
        }
    }

    /// A worker cannot finish a version.
    pub fn fault(&self, reporter: Rank, version: Version, fault: Fault) {
        match fault {
            Fault::Invalid(cause) if version == BEFORE_LOOP => self.ledger.update(|ledger| ledger.fail(version, cause)),
            Fault::Invalid(cause) => {
                self.ledger.update(|ledger| ledger.fail(version, format!("iteration {version}: {cause}")));
            }
            Fault::Setback(setback) => self.setback.update(|first| {
                first.get_or_insert((reporter.min(self.workers - 1), setback));
            }),
        }
    }

    pub(super) async fn setback(&self) -> (Rank, Setback) {
        self.setback.wait(|setback| setback.clone()).await
    }

    /// Tells the user what the run is waiting for.
    pub(super) fn report(&self, record: &mut RunRecord) {
        let recomputing =
            record.missing.map(|_| "saved versions are out of reach, and are being computed again".into());
        match self.obstacle.lock().clone() {
            Some(obstacle) => record.report(Phase::Paused, Some(obstacle)),
            None => record.report(Phase::Running, self.awaited.lock().clone().or(recomputing)),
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
        let batches = self.await_batches(share, submission, version).await?;
        self.ledger.update(|ledger| ledger.open(version, last));
        let open = Open { version, last, state: state.to_vec(), work: Work::default() };
        share.open_everywhere(&open, share_out_batches(share, version, &batches));
        Ok(())
    }

    /// For each input, the files that this version reads. Only the lead lists them, so all workers agree.
    async fn await_batches(
        &self,
        share: &Share,
        submission: &Submission,
        version: Version,
    ) -> Result<Vec<Vec<File>>, Fault> {
        let inputs = &share.plan.graph.inputs;
        let mut batches = vec![Vec::new(); inputs.len()];
        let mut awaited: Vec<usize> = (0..inputs.len()).filter(|&input| inputs[input].is_stream).collect();
        if version == 1 {
            awaited.drain(..).for_each(|input| batches[input] = submission.inputs[input].files.clone());
        }
        while !awaited.is_empty() {
            let root = submission.definition.data.clone();
            let paths: Vec<_> = awaited.iter().map(|&input| submission.inputs[input].path.clone()).collect();
            let list =
                move || Vec::from_iter(paths.iter().map(|path| baton_connectors::pin_batch(&root, path, version)));
            let listed = share.node.host.compute(share.start.turn(0), list).await;
            for (input, files) in std::mem::take(&mut awaited).into_iter().zip(listed) {
                match files.map_err(|error| Fault::of_input(&inputs[input].name, &error))? {
                    Some(files) => batches[input] = files,
                    None => awaited.push(input),
                }
            }
            let folder = |&input: &usize| submission.inputs[input].path.replace("{iteration}", &version.to_string());
            *self.awaited.lock() = awaited.first().map(|input| format!("waiting for _SUCCESS in {}", folder(input)));
            if !awaited.is_empty() {
                sleep(baton_connectors::poll_gap(&submission.definition.data)).await;
            }
        }
        Ok(batches)
    }
}

/// Each worker's splits of the streams' batches.
fn share_out_batches(share: &Share, version: Version, batches: &[Vec<File>]) -> Vec<Work> {
    let crew = &share.start.crew;
    let threads: usize = crew.iter().map(|member| member.threads).sum();
    let mut capacities = share.start.capacities.clone();
    capacities.rotate_left(version as usize % crew.len());
    let mut work = vec![Work::default(); crew.len()];
    for (id, stage) in share.plan.stages.iter().enumerate().filter(|(_, stage)| stage.scope == Scope::EachVersion) {
        let Source::Inputs { inputs, .. } = &stage.source else { continue };
        assert!(inputs.iter().all(|&input| share.plan.graph.inputs[input].is_stream), "fixed inputs are read once");
        let bytes: u64 = inputs.iter().flat_map(|&input| &batches[input]).map(|file| file.bytes).sum();
        let split_bytes = (bytes / threads as u64).clamp(share.start.tuning.min_split_bytes / 4, MAX_SPLIT_BYTES);
        let splits_of = |&input: &usize| {
            baton_connectors::split(&batches[input], split_bytes).into_iter().map(move |split| (input, split))
        };
        let splits: Vec<_> = inputs.iter().flat_map(splits_of).collect();
        let jobs: Vec<_> = splits.iter().map(|(_, split)| Job { weight: split.bytes(), holders: Vec::new() }).collect();
        for ((input, split), rank) in splits.into_iter().zip(balance(&jobs, &capacities)) {
            // The largest split goes to another worker in each version, so versions that overlap even each other out.
            let rank = (rank + version as usize) % crew.len();
            work[rank].stages.entry(id).or_default().push(Piece::Split(input, split));
        }
    }
    work
}
