//! One version of a rule set, compiled for one scope.

use std::sync::Arc;

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::{EvalError, RuleFunction};

use super::{LARGEST_EXACT_INT, RuleShape, predicate::Predicate, scored::Predicates};
use crate::{
    Batch, Column, Ints, Kernels, check_wanted,
    column::{Hits, MOST_KEPT_RULES, Serial, gather},
    eval::{Context, Dag, DagBuilder, Frame, NodeId, Rules},
    fast,
};

/// The rules, in the order of their ids. Their predicates are one graph, so what they share is computed once.
#[derive(Debug)]
pub(crate) struct RuleSet {
    name: String,
    ids: Vec<i64>,
    weights: Weights,
    written: Arc<Predicates>,
    predicates: Vec<NodeId>,
    /// For each that stands still, its memory and the positions of its columns.
    still: Vec<Option<(Arc<Predicate>, Vec<usize>)>>,
    dag: Dag,
}

#[derive(Debug)]
pub(crate) enum Weights {
    Int(Vec<i64>),
    Float(Vec<f64>),
}

impl RuleSet {
    pub(super) fn new(
        name: &str,
        ids: Vec<i64>,
        weights: Weights,
        parsed: Vec<Arc<Predicate>>,
        still: Vec<Option<Arc<Predicate>>>,
    ) -> Result<Self, EvalError> {
        let mut builder = DagBuilder::default();
        let add = |predicate: &Arc<Predicate>| check_wanted().map(|()| builder.add_predicate(&predicate.expression));
        let predicates = parsed.iter().map(add).collect::<Result<Vec<_>, _>>()?;
        let columns = builder.renumber_columns();
        let with_columns = |(still, &id): (Option<_>, _)| Some((still?, builder.columns(id)));
        let still = still.into_iter().zip(&predicates).map(with_columns).collect();
        let written = Predicates::new(parsed, columns);
        Ok(Self { name: name.into(), ids, weights, written, predicates, still, dag: builder.finish() })
    }

    /// See [`super::Iteration::rule_numbers`].
    pub fn numbers(&self) -> Option<(RuleShape, Vec<f64>)> {
        let exact = |weight: &i64| (weight.unsigned_abs() <= LARGEST_EXACT_INT as u64).then_some(*weight as f64);
        let mut numbers = match &self.weights {
            Weights::Int(weights) => weights.iter().map(exact).collect::<Option<_>>()?,
            Weights::Float(weights) => weights.clone(),
        };
        numbers.extend(self.written.parsed.iter().flat_map(|predicate| &predicate.template().1));
        let templates = self.written.parsed.iter().map(|predicate| predicate.template().0.clone()).collect();
        Some((
            RuleShape { ids: self.ids.clone(), templates, is_float: matches!(self.weights, Weights::Float(_)) },
            numbers,
        ))
    }

    /// The rows of which each rule is true.
    fn hits(&self, batch: &Batch, iteration: &dyn Context, kernels: Kernels) -> Result<Vec<BooleanBuffer>, EvalError> {
        let mut frame = Frame::new(&self.dag, batch, iteration, kernels);
        let serial = |column: &Column| column.serial(iteration.version()).filter(|_| kernels == Kernels::Fast);
        let serials: Vec<Option<Serial>> = batch.columns().iter().map(serial).collect();
        let hits = |rule: usize| {
            let memory = self.still[rule].as_ref().filter(|(_, columns)| !columns.is_empty());
            let memory = memory.and_then(|(predicate, columns)| {
                Some((predicate, columns.iter().map(|&column| serials[column]).collect::<Option<Vec<_>>>()?))
            });
            if let Some(known) = memory.as_ref().and_then(|(predicate, columns)| predicate.recall(columns)) {
                return Ok(known);
            }
            let hits = frame.value(self.predicates[rule]).map_err(|error| self.blame(rule, error))?.true_rows();
            memory.into_iter().for_each(|(predicate, columns)| predicate.remember(columns, &hits));
            Ok(hits)
        };
        (0..self.ids.len()).map(hits).collect()
    }

    fn int_scores(&self, hits: &[BooleanBuffer], weights: &[i64], rows: usize) -> Result<Column, EvalError> {
        let mut scores = vec![0i64; rows];
        for (hit, &weight) in hits.iter().zip(weights) {
            for row in hit.set_indices() {
                let overflow = || EvalError::Invalid(format!("{}: overflow in the sum of the weights", self.name));
                scores[row] = scores[row].checked_add(weight).ok_or_else(overflow)?;
            }
        }
        Ok(Column::from_ints(DataType::Int64, Ints::new(scores), None))
    }

    fn lists(&self, hits: Vec<BooleanBuffer>, rows: usize) -> Result<Column, EvalError> {
        let too_many = || EvalError::NoRoom(format!("{}: too many rules are hit to list them", self.name));
        Ok(Column::from_hits(Hits::new(self.ids.iter().copied().zip(hits).collect()).ok_or_else(too_many)?, rows))
    }
}

impl Rules for RuleSet {
    fn columns(&self) -> &[usize] {
        &self.written.columns
    }

    fn apply(
        &self,
        function: RuleFunction,
        batch: &Batch,
        iteration: &dyn Context,
        kernels: Kernels,
    ) -> Result<Column, EvalError> {
        if kernels == Kernels::Fast
            && let Some((hits, path)) = self.written.recall(batch, iteration)
        {
            // A ranking may yet drop nearly all of the rows, so even their bits are filtered only if they are read.
            if let (RuleFunction::Hit, [filter], 1..=MOST_KEPT_RULES) = (function, &path[..], hits.len())
                && filter.is_filter()
                && let Ok(lists) = self.lists(hits.clone(), hits[0].len())
            {
                return Ok(lists.take(filter));
            }
            let taken = |hits| path.iter().fold(hits, |hits, selection| gather::selected_bits(&hits, selection));
            return self.combine(function, hits.into_iter().map(taken).collect(), batch.rows(), kernels);
        }
        let hits = self.hits(batch, iteration, kernels)?;
        if kernels == Kernels::Fast && function == RuleFunction::Score {
            self.written.remember(batch, iteration, &hits);
        }
        self.combine(function, hits, batch.rows(), kernels)
    }

    fn predicates(&self) -> (&Dag, &[NodeId]) {
        (&self.dag, &self.predicates)
    }

    fn blame(&self, rule: usize, error: EvalError) -> EvalError {
        error.within(&format!("{}: rule {}", self.name, self.ids[rule]))
    }

    fn combine(
        &self,
        function: RuleFunction,
        hits: Vec<BooleanBuffer>,
        rows: usize,
        kernels: Kernels,
    ) -> Result<Column, EvalError> {
        let is_fast = kernels == Kernels::Fast;
        match (function, &self.weights) {
            (RuleFunction::Hit, _) => self.lists(hits, rows),
            (_, Weights::Int(weights)) if is_fast && let Some(scores) = fast::score::ints(&hits, weights, rows) => {
                Ok(scores)
            }
            (_, Weights::Int(weights)) => self.int_scores(&hits, weights, rows),
            (_, Weights::Float(weights)) if is_fast => Ok(fast::score::floats(&hits, weights, rows)),
            (_, Weights::Float(weights)) => Ok(float_scores(&hits, weights, rows)),
        }
    }
}

fn float_scores(hits: &[BooleanBuffer], weights: &[f64], rows: usize) -> Column {
    let mut scores = vec![0.0; rows];
    for (hit, weight) in hits.iter().zip(weights) {
        hit.set_indices().for_each(|row| scores[row] += weight);
    }
    Column::from_floats(scores, None)
}
