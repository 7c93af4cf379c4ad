//! What all lanes know of one operator as a part of a region, and the programs of the region that begins with it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use arrow::datatypes::DataType;
use baton_columns::{Evaluator, Kernels};
use baton_plan::{Aggregation, Columns, Expr, ExprKind, JoinKind, Operator, Pipe, Reuse};
use parking_lot::Mutex;

use super::{
    lower::is_computed,
    trace::{Trace, Tree},
};

/// Batches that are stored in different ways need different programs.
const MOST_TRACES: usize = 24;
/// A region has at most so many operators in a row.
const MOST_DEPTH: usize = 48;
/// After lanes have given up, at most so many do not try.
const MOST_RESTING_LANES: usize = 64;

pub(crate) struct FusionSpec {
    /// `None` if it ends any region. An aggregate is as it reads its [`Self::arguments`].
    pub operator: Option<Operator>,
    pub reuse: Reuse,
    /// The columns that it reads of its input, and those that its readers read of its output. `None` stands for all.
    pub(super) read: [Option<Columns>; 2],
    /// What an aggregate is given in place of its input, so that a program can compute that.
    pub arguments: Option<(Vec<Expr>, Evaluator)>,
    /// Whether the region unrolls a join, and so must know that it has all rows of their keys.
    pub(super) needs_whole_keys: bool,
    /// Whether it has arithmetic that is worth a program.
    pub(super) is_wide: bool,
    /// Whether the region may have any, or an unrolled join, and how many operators in a row it has.
    computes: bool,
    depth: usize,
    traces: Mutex<Vec<Arc<Trace>>>,
    /// Whether a [hopeful](baton_vector::Program::is_hopeful) program has failed.
    is_careful: AtomicBool,
    /// How many lanes will not try, and how many did not after the last that gave up.
    resting: [AtomicUsize; 2],
}

impl FusionSpec {
    /// If it is an aggregate that has arithmetic: a projection that does that, and the aggregate of its columns.
    pub fn arguments(pipe: &Pipe, kernels: Kernels) -> Option<(Vec<Expr>, Operator)> {
        let (aggregation, operator): (_, fn(_) -> _) = match &pipe.operator {
            Operator::Aggregate(aggregation) => (aggregation, Operator::Aggregate),
            Operator::PartialAggregate(aggregation) => (aggregation, Operator::PartialAggregate),
            _ => return None,
        };
        let (values, reading) = (kernels == Kernels::Fast).then(|| with_arguments(aggregation, &pipe.reuse))??;
        Some((values, operator(reading)))
    }

    /// See [`Self::arguments`] and [`Self::read`].
    pub fn new(
        pipe: &Pipe,
        arguments: Option<(Vec<Expr>, Operator)>,
        read: [Option<Columns>; 2],
        readers: &[&Self],
        kernels: Kernels,
    ) -> Self {
        let (arguments, operator) = arguments.unzip();
        let arguments = arguments.map(|values| (values.clone(), Evaluator::with_kernels(&values, kernels)));
        let depth = 1 + readers.iter().map(|reader| reader.depth).max().unwrap_or(0);
        let (computes, passes_on) = match &pipe.operator {
            _ if kernels == Kernels::Plain || depth > MOST_DEPTH => (None, false),
            Operator::Project(values) => (Some(values.iter().any(has_wide_arithmetic)), true),
            Operator::Filter(condition) => (Some(has_wide_arithmetic(condition)), false),
            Operator::Join(_, join)
                if matches!(join.kind, JoinKind::Inner | JoinKind::Left) && join.condition.is_none() =>
            {
                (Some(false), true)
            }
            Operator::UnlessLast => (Some(false), true),
            Operator::Window(_) | Operator::PartialTopK { .. } if pipe.reuse.is_streaming => (Some(false), false),
            Operator::Aggregate(_) | Operator::PartialAggregate(_) => {
                (Some(arguments.iter().flat_map(|(values, _)| values).any(has_wide_arithmetic)), false)
            }
            _ => (None, false),
        };
        let later = || readers.iter().filter(|_| passes_on);
        let is_unrolled = passes_on && !pipe.reuse.row_key.is_empty();
        Self {
            operator: computes.map(|_| operator.unwrap_or_else(|| pipe.operator.clone())),
            reuse: pipe.reuse.clone(),
            read,
            arguments,
            needs_whole_keys: is_unrolled || later().any(|reader| reader.needs_whole_keys),
            is_wide: computes == Some(true),
            computes: computes == Some(true) || is_unrolled || later().any(|reader| reader.computes),
            depth: computes.map_or(0, |_| depth),
            traces: Mutex::default(),
            is_careful: AtomicBool::new(false),
            resting: Default::default(),
        }
    }

    /// Is asked once for each lane.
    pub(super) fn is_worth_trying(&self) -> bool {
        self.computes && self.resting[0].fetch_update(Relaxed, Relaxed, |lanes| lanes.checked_sub(1)).is_err()
    }

    pub(super) fn note_lane(&self, went_well: bool) {
        let lanes = if went_well { 0 } else { (2 * self.resting[1].load(Relaxed)).clamp(1, MOST_RESTING_LANES) };
        self.resting.iter().for_each(|resting| resting.store(lanes, Relaxed));
    }

    pub(super) fn may_hope(&self) -> bool {
        !self.is_careful.load(Relaxed)
    }

    pub(super) fn stop_hoping(&self) {
        self.is_careful.store(true, Relaxed);
        self.traces.lock().retain(|trace| !trace.program.is_hopeful());
    }

    /// Those of a lane with these operators, the oldest first.
    pub(super) fn traces(&self, tree: &Tree) -> Vec<Arc<Trace>> {
        self.traces.lock().iter().filter(|trace| trace.shape == tree.shape).cloned().collect()
    }

    pub(super) fn remember(&self, mut trace: Trace) -> Arc<Trace> {
        let mut traces = self.traces.lock();
        if let Some(alike) = traces.iter().find(|other| other.recipe == trace.recipe && other.shape == trace.shape) {
            trace.recipe = alike.recipe.clone();
        }
        if traces.len() == MOST_TRACES {
            traces.remove(0);
        }
        traces.push(Arc::new(trace));
        traces[traces.len() - 1].clone()
    }
}

/// A program gives each value 64 bits. Integers alone are as quick in the kernels, which keep them narrow.
pub(super) fn has_wide_arithmetic(value: &Expr) -> bool {
    value.any(&|part| matches!(part.data_type, DataType::Float64 | DataType::Decimal128(_, 1..)) && is_computed(part))
}

/// What is fixed stays with the aggregate, which computes it only once.
fn with_arguments(aggregation: &Aggregation, reuse: &Reuse) -> Option<(Vec<Expr>, Aggregation)> {
    let (mut reading, mut values, mut has_arithmetic) = (aggregation.clone(), Vec::<Expr>::new(), false);
    let mut positions = std::collections::HashMap::new();
    let mut column = |value: &Expr| {
        let position = *positions.entry(value.clone()).or_insert_with(|| {
            values.push(value.clone());
            values.len() - 1
        });
        Expr::column(position, value.data_type.clone())
    };
    let keys = reading.keys.iter_mut().map(|key| (key, reuse.has_fixed_keys));
    let arguments = reading.calls.iter_mut().enumerate().flat_map(|(at, call)| {
        call.arguments.iter_mut().map(move |argument| (argument, reuse.fixed_calls.contains(&at)))
    });
    for (value, is_fixed) in keys.chain(arguments) {
        if !is_fixed && is_computed(value) && !value.any(&|part| matches!(part.kind, ExprKind::Rules(_))) {
            (*value, has_arithmetic) = (column(value), true);
        } else {
            value.visit_mut(&mut |part| part.as_column().into_iter().for_each(|_| *part = column(part)));
        }
    }
    has_arithmetic.then_some((values, reading))
}
