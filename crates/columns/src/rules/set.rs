//! One version of a rule set, compiled for one scope.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{ArrayRef, Int64Array, ListArray},
    buffer::{BooleanBuffer, OffsetBuffer},
    datatypes::{DataType, Field},
};
use baton_plan::{EvalError, Expr, RuleFunction};

use super::remembered::{Bitmaps, Remembered};
use crate::{
    Batch, Column, Ints, Iteration, Kernels,
    eval::{Dag, DagBuilder, Frame, NodeId},
    fast,
};

/// The rules, in the order of their ids. Their predicates are one graph, so what they share is computed once.
#[derive(Debug)]
pub(crate) struct RuleSet {
    name: String,
    ids: Vec<i64>,
    weights: Weights,
    predicates: Vec<NodeId>,
    dag: Dag,
    columns: Vec<usize>,
    parsed: Vec<Arc<Expr>>,
    remembered: Arc<Remembered>,
}

static DESIGN: LazyLock<String> = LazyLock::new(|| std::env::var("BATON_RULES").unwrap_or_default());

#[derive(Debug)]
pub(super) enum Weights {
    Int(Vec<i64>),
    Float(Vec<f64>),
}

impl RuleSet {
    pub(super) fn new(
        remembered: Arc<Remembered>,
        name: &str,
        ids: Vec<i64>,
        weights: Weights,
        predicates: &[Arc<Expr>],
    ) -> Self {
        let parsed = predicates.to_vec();
        let mut builder = DagBuilder::default();
        let predicates = predicates.iter().map(|predicate| builder.add(predicate)).collect();
        let columns = builder.renumber_columns();
        Self { name: name.into(), ids, weights, predicates, dag: builder.finish(), columns, parsed, remembered }
    }

    /// The positions in the scope of the columns that the rules name.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// `batch` has the [`RuleSet::columns`].
    pub fn apply(
        &self,
        function: RuleFunction,
        batch: &Batch,
        iteration: &Iteration,
        kernels: Kernels,
    ) -> Result<Column, EvalError> {
        #[cfg(feature = "compiled-rules")]
        if let (RuleFunction::Score, Weights::Int(weights), "compiled") = (function, &self.weights, DESIGN.as_str())
            && let Some(scores) = crate::eval::compiled::score(&self.dag, &self.predicates, weights, batch)
        {
            return Ok(scores);
        }
        let remembers = *DESIGN == "remembered";
        let known = if remembers { self.remembered.take(batch) } else { Bitmaps::new() };
        let address = |parsed: &Arc<Expr>| Arc::as_ptr(parsed) as usize;
        let mut frame = Frame::new(&self.dag, batch, iteration, kernels);
        let hit = |at: usize| match known.get(&address(&self.parsed[at])) {
            Some((_, hit)) => Ok(hit.clone()),
            None => match frame.value(self.predicates[at]) {
                Ok(value) => Ok(value.true_rows()),
                Err(error) => Err(error.within(&format!("{}: rule {}", self.name, self.ids[at]))),
            },
        };
        let hits = (0..self.ids.len()).map(hit).collect::<Result<Vec<_>, _>>()?;
        if remembers {
            let bitmaps =
                self.parsed.iter().zip(&hits).map(|(parsed, hit)| (address(parsed), (parsed.clone(), hit.clone())));
            self.remembered.put(batch, bitmaps.collect());
        }
        let (rows, is_fast) = (batch.rows(), kernels == Kernels::Fast);
        match (function, &self.weights) {
            (RuleFunction::Hit, _) => self.lists(&hits, rows),
            (_, Weights::Int(weights)) if is_fast && let Some(scores) = fast::score::ints(&hits, weights, rows) => {
                Ok(scores)
            }
            (_, Weights::Int(weights)) => self.int_scores(&hits, weights, rows),
            (_, Weights::Float(weights)) if is_fast => Ok(fast::score::floats(&hits, weights, rows)),
            (_, Weights::Float(weights)) => Ok(float_scores(&hits, weights, rows)),
        }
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

    fn lists(&self, hits: &[BooleanBuffer], rows: usize) -> Result<Column, EvalError> {
        let total: usize = hits.iter().map(BooleanBuffer::count_set_bits).sum();
        if total > i32::MAX as usize {
            return Err(EvalError::Invalid(format!("{}: too many rules are hit to list them", self.name)));
        }
        // `ends[row + 1]` is first the row's count, then its start, and is then moved to its end.
        let mut ends = vec![0i32; rows + 1];
        hits.iter().for_each(|hit| hit.set_indices().for_each(|row| ends[row + 1] += 1));
        let mut start = 0;
        for end in &mut ends {
            start += std::mem::replace(end, start);
        }
        let mut ids = vec![0; total];
        for (hit, &id) in hits.iter().zip(&self.ids) {
            for row in hit.set_indices() {
                ids[ends[row + 1] as usize] = id;
                ends[row + 1] += 1;
            }
        }
        let item = Arc::new(Field::new_list_field(DataType::Int64, true));
        let lists = ListArray::new(item, OffsetBuffer::new(ends.into()), Arc::new(Int64Array::from(ids)), None);
        Ok(Column::from_arrow(&(Arc::new(lists) as ArrayRef)))
    }
}

fn float_scores(hits: &[BooleanBuffer], weights: &[f64], rows: usize) -> Column {
    let mut scores = vec![0.0; rows];
    for (hit, weight) in hits.iter().zip(weights) {
        hit.set_indices().for_each(|row| scores[row] += weight);
    }
    Column::from_floats(scores, None)
}
