//! What has been fetched from a bucket for the splits that are being read, so that it belongs to the run and not to the epoch.
//!
//! A lane cannot outlive its epoch, but its bytes can, and so can its requests. The next epoch hears of these splits as of those
//! whose columns the worker has, and so gives them back to it, whole. They are decoded again from their start, so no row counts twice.

use std::{sync::Arc, time::Duration};

use baton_connectors::Answers;
use baton_host::Host;
use baton_protocol::{Fence, checkpoint::RunKey};
use parking_lot::Mutex;

use super::{Memory, SplitKey};
use crate::message::{Holdings, Start};

/// Their bytes take at most this part of the worker's budget.
const BUDGET_DIVISOR: u64 = 16;
/// Nobody tells a worker that the next epoch does without it. This is longer than it takes to replace a silent coordinator.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct BegunSplits(Mutex<Vec<Begun>>);

struct Begun {
    run: RunKey,
    input: usize,
    split: SplitKey,
    columns: Vec<usize>,
    /// Of the epoch that has it, or had it last.
    fence: Fence,
    /// Whether that is over.
    is_left: bool,
    answers: Arc<Answers>,
}

impl Memory {
    /// Where the requests for these `columns` of a split are kept, with those that earlier epochs have made.
    pub(crate) fn begin_split(&self, start: &Start, input: usize, split: SplitKey, columns: &[usize]) -> Arc<Answers> {
        let mut all = self.begun_splits.0.lock();
        let is_same =
            |it: &&Begun| (it.fence, it.input, it.split, &*it.columns) == (start.fence, input, split, columns);
        if let Some(begun) = all.iter().find(is_same) {
            return begun.answers.clone();
        }
        let (run, fence, answers) = (start.run.clone(), start.fence, Answers::new(self.budget_bytes / BUDGET_DIVISOR));
        let answers = Arc::new(answers);
        all.push(Begun { run, input, split, columns: columns.into(), fence, is_left: false, answers: answers.clone() });
        answers
    }

    /// For an epoch that is expected to have a successor.
    pub(crate) fn leave_begun_splits(self: &Arc<Self>, host: &Host, fence: Fence) {
        let mut all = self.begun_splits.0.lock();
        if all.iter_mut().filter(|it| it.fence == fence).map(|it| it.is_left = true).count() > 0 {
            let memory = self.clone();
            host.spawn(async move {
                tokio::time::sleep(LONGEST_WAIT).await;
                memory.begun_splits.0.lock().retain(|it| it.fence != fence);
            });
        }
    }
}

impl BegunSplits {
    /// Gives the epoch what earlier ones of its run have left, and adds that to its `holdings`.
    pub fn adopt(&self, start: &Start, holdings: &mut Holdings) {
        for begun in self.0.lock().iter_mut().filter(|it| it.is_left && it.run == start.run) {
            (begun.fence, begun.is_left) = (start.fence, false);
            let columns = holdings.columns.entry(begun.input).or_default().entry(begun.split).or_default();
            *columns = 1.max(*columns);
        }
    }

    /// Its split has been read to the end.
    pub fn finish(&self, answers: &Arc<Answers>) {
        self.0.lock().retain(|it| !Arc::ptr_eq(&it.answers, answers));
        answers.forget();
    }

    /// The epoch reads no further split.
    pub fn release(&self, fence: Fence) {
        self.0.lock().retain(|it| it.fence != fence || it.is_left);
    }

    /// Makes room. Gives whether anything was kept.
    pub(super) fn forget(&self) -> bool {
        self.0.lock().iter().filter(|it| it.answers.forget()).count() > 0
    }
}
