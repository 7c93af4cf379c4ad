//! `GROUP BY`: in one lane, or in two halves with a shuffle between them.

mod call;
mod distinct;
mod extreme;
mod fold;
mod grouping;
mod int_sum;
mod sums;
mod text_extreme;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Kernels};
use baton_plan::{Aggregation, Expr};

pub(crate) use self::distinct::Distinct;
use self::{call::Call, grouping::Grouping};
use crate::{
    Result,
    canonical::has_floats,
    keys::KeyTable,
    lane::{Downstream, Operation},
};

/// A partial aggregate with this many groups asks itself whether it still pays.
const TRIAL_GROUPS: usize = 3 * BATCH_ROWS;
/// It gives its groups and starts afresh when it has this many.
const MOST_PARTIAL_GROUPS: usize = 32 * BATCH_ROWS;
/// After a trial that did not pay, this many rows pass unaggregated before the next.
const PASSING_ROWS: usize = 64 * BATCH_ROWS;

/// A guess at one column of one key, with its slots in a hash table that is being doubled.
const KEY_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Phase {
    /// From rows to results.
    Whole,
    /// From rows to states.
    Partial,
    /// From states to results.
    Merge,
}

pub(crate) struct AggregateSpec {
    aggregation: Aggregation,
    phase: Phase,
    /// The keys, then the arguments of the calls that have one.
    values: Evaluator,
    /// How many groups the latest lane had. Versions are much alike, so the next lane makes room for as many.
    latest_groups: AtomicUsize,
    kernels: Kernels,
}

impl AggregateSpec {
    pub fn new(aggregation: &Aggregation, phase: Phase, kernels: Kernels) -> Self {
        let arguments = aggregation.calls.iter().filter_map(|call| call.argument.as_ref());
        let values: Vec<Expr> =
            aggregation.keys.iter().chain(arguments).filter(|_| phase != Phase::Merge).cloned().collect();
        Self {
            aggregation: aggregation.clone(),
            phase,
            values: Evaluator::with_kernels(&values, kernels),
            latest_groups: AtomicUsize::new(0),
            kernels,
        }
    }

    /// Whether [`Distinct`] can do it. Equal floats may differ in their bits, so the first row's would not do.
    pub fn is_distinct(&self) -> bool {
        let Aggregation { keys, calls } = &self.aggregation;
        let are_exact = !keys.is_empty() && !keys.iter().any(|key| has_floats(&key.data_type));
        self.kernels == Kernels::Fast && calls.is_empty() && are_exact
    }

    /// The argument of each call, given those that were evaluated.
    fn arguments<'a>(&'a self, evaluated: &'a [Column]) -> impl Iterator<Item = Option<&'a Column>> {
        let mut evaluated = evaluated.iter();
        self.aggregation.calls.iter().map(move |call| call.argument.as_ref().and_then(|_| evaluated.next()))
    }
}

/// If a partial aggregate should start afresh: how many rows it should first let pass.
fn rest_for(phase: Phase, groups: usize, rows: usize) -> Option<usize> {
    // Four new groups from five rows, this far in, means that there are too many groups for any to fill up.
    let pays = groups < TRIAL_GROUPS || 5 * groups < 4 * rows;
    (phase == Phase::Partial && (!pays || groups >= MOST_PARTIAL_GROUPS)).then_some(if pays { 0 } else { PASSING_ROWS })
}

pub(crate) struct Aggregate {
    spec: Arc<AggregateSpec>,
    groups: KeyTable,
    calls: Vec<Call>,
    /// How many rows went into these groups.
    rows: usize,
    /// How many more rows a partial aggregate will pass on as they are.
    passing_rows: usize,
    /// About how much text, and how many lists, the groups have kept.
    long_bytes: usize,
}

impl Aggregate {
    pub fn new(spec: Arc<AggregateSpec>) -> Self {
        let groups = KeyTable::new(spec.aggregation.keys.iter().map(|key| &key.data_type), spec.kernels);
        let calls = spec.aggregation.calls.iter().map(|call| Call::new(call, groups.len(), spec.kernels)).collect();
        Self { spec, groups, calls, rows: 0, passing_rows: 0, long_bytes: 0 }
    }

    fn group(&mut self, keys: &[Column], rows: usize) -> Result<Grouping> {
        let expected = self.spec.latest_groups.load(Relaxed);
        // Only a lane that is given a large batch is likely to be given more.
        if self.rows == 0 && rows >= BATCH_ROWS / 8 && expected > 0 {
            self.groups.expect(expected + expected / 8);
            self.calls.iter_mut().for_each(|call| call.expect(expected + expected / 8));
        }
        self.rows += rows;
        Grouping::new(&mut self.groups, keys, rows, self.spec.kernels)
    }

    fn merge(&mut self, batch: &Batch) -> Result<()> {
        let (keys, mut states) = batch.columns().split_at(self.spec.aggregation.keys.len());
        let groups_before = self.groups.len();
        let grouping = self.group(keys, batch.rows())?;
        self.long_bytes += long_bytes(batch.columns(), self.groups.len() - groups_before);
        for call in &mut self.calls {
            let state = states.split_off(..call.width()).expect("each call has its state");
            call.merge(&grouping, self.groups.len(), state)?;
        }
        Ok(())
    }

    /// Gives each row as a partial group of its own.
    fn pass(&mut self, keys: &[Column], arguments: &[Column], rows: usize, next: &mut Downstream) -> Result<()> {
        self.passing_rows = self.passing_rows.saturating_sub(rows);
        let mut columns = keys.to_vec();
        for (call, argument) in self.calls.iter().zip(self.spec.arguments(arguments)) {
            columns.extend(call.state_of_rows(argument, rows)?);
        }
        next.emit(Batch::new(columns, rows))
    }

    /// Gives the groups so far, and forgets them.
    fn flush(&mut self, next: &mut Downstream) -> Result<()> {
        let Self { spec, groups, calls, .. } = std::mem::replace(self, Self::new(self.spec.clone()));
        let count = groups.len();
        spec.latest_groups.store(count, Relaxed);
        let mut columns = groups.into_keys()?;
        for (call, described) in calls.into_iter().zip(&spec.aggregation.calls) {
            match spec.phase {
                Phase::Partial => columns.extend(call.into_state()?),
                Phase::Whole | Phase::Merge => columns.push(call.into_results(described)?),
            }
        }
        next.emit(Batch::new(columns, count))
    }
}

/// The text and the lists in so many average rows of `values`.
fn long_bytes(values: &[Column], rows: usize) -> usize {
    let is_long = |column: &&Column| rows > 0 && (column.data_type().is_string() || column.data_type().is_nested());
    values.iter().filter(is_long).map(|column| column.bytes() / column.rows() * rows).sum()
}

impl Operation for Aggregate {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        if self.spec.phase == Phase::Merge {
            return self.merge(&batch);
        }
        let values = self.spec.values.evaluate(&batch, next.iteration)?;
        let (keys, arguments) = values.split_at(self.spec.aggregation.keys.len());
        if self.passing_rows > 0 {
            return self.pass(keys, arguments, batch.rows(), next);
        }
        let groups_before = self.groups.len();
        let grouping = self.group(keys, batch.rows())?;
        self.long_bytes += long_bytes(&values, self.groups.len() - groups_before);
        for (call, argument) in self.calls.iter_mut().zip(self.spec.arguments(arguments)) {
            call.update(&grouping, self.groups.len(), argument)?;
        }
        if let Some(passing_rows) = rest_for(self.spec.phase, self.groups.len(), self.rows) {
            self.flush(next)?;
            self.passing_rows = passing_rows;
        }
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        let keys = self.groups.len() * self.spec.aggregation.keys.len();
        KEY_BYTES * keys + self.long_bytes + self.calls.iter().map(Call::held_bytes).sum::<usize>()
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        let has_a_row_anyway = self.spec.aggregation.keys.is_empty() && self.spec.phase != Phase::Partial;
        if self.rows > 0 || has_a_row_anyway { self.flush(next) } else { Ok(()) }
    }
}
