//! What all lanes of one aggregate have in common: what it computes, and what the latest of them has learnt.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Kernels};
use baton_plan::{AggregateCall, Aggregation, Expr, has_floats};

use super::{
    call::Call,
    trial::{TRIAL_GROUPS, Trials, is_full, pays},
};
use crate::Result;

/// A table of so many groups has left the cache.
const MANY_GROUPS: usize = 2 * BATCH_ROWS;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Phase {
    /// From rows to results.
    Whole,
    /// From rows to states.
    Partial,
    /// From states to fewer states.
    PartialMerge,
    /// From states to results.
    Merge,
}

impl Phase {
    pub fn takes_states(self) -> bool {
        matches!(self, Self::PartialMerge | Self::Merge)
    }

    pub fn gives_states(self) -> bool {
        matches!(self, Self::Partial | Self::PartialMerge)
    }
}

pub(crate) struct AggregateSpec {
    pub(super) aggregation: Aggregation,
    pub(super) phase: Phase,
    /// See [`baton_plan::Reuse::is_streaming`].
    pub(super) is_streaming: bool,
    /// The keys, then the arguments of each call.
    pub(super) values: Evaluator,
    pub(super) kernels: Kernels,
    /// How many groups the latest lane had. Versions are much alike, so the next lane makes room for as many.
    latest_groups: AtomicUsize,
    /// Whether the next lane should use [`super::radix_partitions::RadixPartitions`] from the start.
    starts_partitioned: AtomicBool,
    /// For `DISTINCT`, whether a bit for each possible key would have served the latest lane.
    pub(super) were_dense: AtomicBool,
    trials: Trials,
}

impl AggregateSpec {
    pub fn new(aggregation: &Aggregation, phase: Phase, is_streaming: bool, kernels: Kernels) -> Self {
        let arguments = aggregation.calls.iter().flat_map(|call| &call.arguments);
        let values: Vec<Expr> =
            aggregation.keys.iter().chain(arguments).filter(|_| !phase.takes_states()).cloned().collect();
        Self {
            aggregation: aggregation.clone(),
            phase,
            is_streaming: is_streaming && kernels == Kernels::Fast,
            values: Evaluator::with_kernels(&values, kernels),
            kernels,
            latest_groups: AtomicUsize::new(0),
            starts_partitioned: AtomicBool::new(false),
            were_dense: AtomicBool::new(false),
            trials: Trials::default(),
        }
    }

    /// Whether [`super::distinct::Distinct`] can do it. Equal floats may differ in their bits, so the first row's would
    /// not do.
    pub(super) fn is_distinct(&self) -> bool {
        let Aggregation { keys, calls } = &self.aggregation;
        let are_exact = !keys.is_empty() && !keys.iter().any(|key| has_floats(&key.data_type));
        self.kernels == Kernels::Fast && calls.is_empty() && are_exact
    }

    /// Whether so many groups, whose rows come in no order, should be radix partitioned.
    pub(super) fn suits_partitioning(&self, groups: usize) -> bool {
        groups >= (if self.phase == Phase::Partial { TRIAL_GROUPS } else { MANY_GROUPS }) && self.can_partition()
    }

    fn can_partition(&self) -> bool {
        let has_a_small_state =
            |call: &AggregateCall| !call.distinct && call.function.has_small_state(&call.signature());
        self.kernels == Kernels::Fast && self.aggregation.calls.iter().all(has_a_small_state)
    }

    pub(super) fn latest_groups(&self) -> usize {
        self.latest_groups.load(Relaxed)
    }

    pub(super) fn starts_partitioned(&self) -> bool {
        self.starts_partitioned.load(Relaxed)
    }

    /// Notes that a lane has made so many groups of so many rows.
    pub(super) fn remember(&self, groups: usize, rows: usize, were_scattered: bool) {
        let suits = match self.phase {
            Phase::Partial => self.suits_partitioning(groups) && pays(groups, rows),
            // A new key costs a table several times what a known one does.
            _ => self.suits_partitioning(if 2 * groups > rows { 4 * groups } else { groups }),
        };
        self.latest_groups.store(groups, Relaxed);
        self.starts_partitioned.store(were_scattered && suits, Relaxed);
    }

    /// See [`Trials::verdict`]. Only a partial phase ever starts afresh.
    pub(super) fn verdict(&self, groups: usize, rows: usize, held_bytes: usize) -> Option<usize> {
        let when_full = || is_full(groups, held_bytes).then_some(0);
        match self.phase {
            Phase::Partial => self.trials.verdict(groups, rows).or_else(when_full),
            // Its first rows may all be one lane's, and so have no repeats.
            Phase::PartialMerge => when_full(),
            Phase::Whole | Phase::Merge => None,
        }
    }

    /// The trials by which whole lanes are judged. The stretches of a streaming aggregate are not whole lanes.
    pub(super) fn lane_trials(&self) -> Option<&Trials> {
        (self.phase == Phase::Partial && !self.is_streaming && self.kernels == Kernels::Fast).then_some(&self.trials)
    }

    /// Gives `take` the keys of these rows, and then their arguments, or their states if they are partial groups. Large
    /// values come for a few rows at a time.
    pub(super) fn each_piece(
        &self,
        batch: Batch,
        iteration: &Iteration,
        mut take: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        match self.phase {
            Phase::PartialMerge | Phase::Merge => take(batch),
            Phase::Whole | Phase::Partial => self.values.each_piece(&batch, iteration, |_, values| take(values)),
        }
    }

    /// The calls, with so many groups that exist without any row.
    pub(super) fn calls(&self, groups: usize) -> Vec<Call> {
        self.aggregation.calls.iter().map(|call| Call::new(call, groups, self.kernels)).collect()
    }

    /// The arguments of each call, given all of them.
    pub(super) fn arguments<'a>(&'a self, mut all: &'a [Column]) -> impl Iterator<Item = &'a [Column]> {
        self.aggregation
            .calls
            .iter()
            .map(move |call| all.split_off(..call.arguments.len()).expect("they are evaluated"))
    }
}
