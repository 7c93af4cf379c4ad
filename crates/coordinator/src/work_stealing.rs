//! Work stealing: splits go to whoever asks first. Before the loop, every worker has to take in its shards, however
//! slow it is; but it can leave most of the reading to the others.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::{Route, StageId};
use baton_runtime::{Executor, Piece, Work};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct SplitPool(Mutex<BTreeMap<StageId, Vec<Piece>>>);

impl SplitPool {
    /// Takes most splits out of each worker's own work. Gives the stages that it has taken any of.
    pub(crate) fn hold_back(&self, executor: &Executor, own: &mut [Work]) -> BTreeSet<StageId> {
        // Rows that stay where they are read are that worker's for the whole run, so they must be dealt out evenly.
        let keeps_rows =
            |stage| executor.plan.edges.iter().any(|edge| edge.from == stage && edge.route == Route::Local);
        let mut split_pool = self.0.lock();
        for (work, member) in own.iter_mut().zip(&executor.start.worker_group) {
            for (&stage, pieces) in work.stages.iter_mut().filter(|(stage, _)| !keeps_rows(**stage)) {
                let given = (pieces.len() * executor.start.tuning.given_percent / 100).max(member.threads);
                if pieces.len() > given && matches!(pieces[0], Piece::Split(..)) {
                    split_pool.entry(stage).or_default().extend(pieces.drain(given..));
                }
            }
        }
        split_pool.keys().copied().collect()
    }

    /// Each is given out once.
    pub fn take(&self, stage: StageId) -> Option<Piece> {
        self.0.lock().get_mut(&stage)?.pop()
    }
}
