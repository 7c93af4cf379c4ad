//! A rule set whose weights, and the numbers in whose predicates, are intervals.

use std::sync::Arc;

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::{Expr, RuleCall, RuleFunction, ScopeColumn, columns_of};
use baton_sandbox::ensure_memory;
use datafusion_common::ScalarValue;

use super::{Bounds, BoundsContext, BoundsEvaluator, Mask, value::any};
use crate::{
    Column, RuleShape,
    column::{Hits, int_scalar},
    eval::RuleSite,
    fast::score,
};

/// All the rule sets of one shape whose numbers are between two ends, as the queries with one scope see them.
#[derive(Debug)]
pub struct RuleBounds {
    state: usize,
    scope: Arc<[ScopeColumn]>,
    ids: Vec<i64>,
    is_float: bool,
    /// The least and the greatest weight of each rule.
    weights: Vec<(f64, f64)>,
    /// The positions in the scope of the columns that the rules name.
    columns: Vec<usize>,
    /// The ends of each number that may move. The predicates read these as columns, after the others.
    parameters: Vec<(ScalarValue, ScalarValue)>,
    predicates: BoundsEvaluator,
}

/// For each rule, the rows of which it is true in all states, and those of which it may be in some.
pub(super) struct HitBounds<'a> {
    rules: &'a RuleBounds,
    surely: Vec<BooleanBuffer>,
    maybe: Vec<BooleanBuffer>,
    /// The rows for which those differ.
    uncertain: Mask,
    fails: Mask,
    rows: usize,
}

impl RuleBounds {
    /// `low` and `high` are in the order of [`crate::Iteration::rule_numbers`]. `None` unless all are finite.
    pub fn new(call: &RuleCall, shape: &RuleShape, low: &[f64], high: &[f64]) -> Option<Self> {
        low.iter().chain(high).all(|end| end.is_finite()).then_some(())?;
        let mut ends = low.iter().copied().zip(high.iter().copied());
        let rounded =
            |(low, high): (f64, f64), is_float| if is_float { (low, high) } else { (low.ceil(), high.floor()) };
        let weights = ends.by_ref().take(shape.ids.len()).map(|ends| rounded(ends, shape.is_float)).collect();
        let columns = Vec::from_iter(columns_of(shape.templates.iter().map(|template| template.expression())));
        let mut parameters = Vec::new();
        let mut number = |data_type: &DataType| {
            let (low, high) = rounded(ends.next()?, data_type.is_floating());
            let (least, most) = (literal(data_type, low)?, literal(data_type, high)?);
            if low == high {
                return Some(Expr::literal(least));
            }
            parameters.push((least, most));
            Some(Expr::column(columns.len() + parameters.len() - 1, data_type.clone()))
        };
        let position = |column| columns.binary_search(&column).expect("it was collected above");
        let predicates =
            shape.templates.iter().inspect(|_| ensure_memory(0)).map(|template| template.filled(position, &mut number));
        let predicates = BoundsEvaluator::new(&predicates.collect::<Option<Vec<_>>>()?);
        let (state, scope, ids) = (call.state, call.scope.clone(), shape.ids.clone());
        Some(Self { state, scope, ids, is_float: shape.is_float, weights, columns, parameters, predicates })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        // A node's arguments are on the heap.
        let nodes = 2 * size_of_val(&self.predicates.dag.nodes[..]);
        nodes + size_of_val(&self.parameters[..]) + size_of_val(&self.weights[..]) + size_of_val(&self.ids[..])
    }

    pub(super) fn serves(&self, site: &RuleSite) -> bool {
        !site.is_newest && site.state == self.state && site.scope == self.scope
    }

    pub(super) fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// `arguments` are the bounds of [`Self::columns`].
    pub(super) fn hits(&self, mut arguments: Vec<Bounds>, rows: usize, context: BoundsContext) -> HitBounds<'_> {
        let arguments_fail = any(&arguments, |argument| argument.fails.clone());
        let end = |value: &ScalarValue| Column::constant(value.clone(), rows);
        arguments.extend(self.parameters.iter().map(|(low, high)| Bounds::between(end(low), end(high), Mask::None)));
        let (predicates, fails) = self.predicates.evaluate(&arguments, rows, context);
        ensure_memory(2 * predicates.len() * rows / 8);
        HitBounds {
            rules: self,
            surely: predicates.iter().map(|predicate| predicate.surely_true().bits(rows)).collect(),
            maybe: predicates.iter().map(|predicate| predicate.maybe_true().bits(rows)).collect(),
            uncertain: any(&predicates, |predicate| predicate.varies.clone()),
            fails: fails.or(&arguments_fail),
            rows,
        }
    }
}

/// A number of this type. An integer that is beyond the type becomes the nearest that it holds.
fn literal(data_type: &DataType, value: f64) -> Option<ScalarValue> {
    match data_type {
        DataType::Float64 => Some(value.into()),
        DataType::Int8 => Some((value as i8).into()),
        DataType::Int16 => Some((value as i16).into()),
        DataType::Int32 => Some((value as i32).into()),
        _ => int_scalar(data_type, value as i64),
    }
}

impl HitBounds<'_> {
    pub fn result(&self, function: RuleFunction) -> Option<Bounds> {
        match function {
            RuleFunction::Score => self.score(&self.rules.weights, self.rules.is_float),
            RuleFunction::Hit => {
                let lists = Column::from_hits(self.lists(&self.surely)?, self.rows);
                Some(Bounds { fails: self.fails.clone(), ..Bounds::exact(lists).forgetting(&self.uncertain) })
            }
        }
    }

    /// Whether a function of `rules_hit` never decreases as more rules are hit.
    pub fn answers(function: &str) -> bool {
        matches!(function, "array_length" | "array_has")
    }

    /// Such a function. `rest` are its other arguments.
    pub fn function(&self, name: &str, rest: &[Bounds], data_type: &DataType) -> Option<Bounds> {
        rest.iter().all(|argument| argument.is_exact() && argument.fails.is_empty()).then_some(())?;
        let rest = Vec::from_iter(rest.iter().map(|argument| argument.low.clone()));
        let end = |hits| score::of_hits(name, &self.lists(hits)?, &rest, self.rows);
        let (low, high) = (end(&self.surely).filter(|low| low.data_type() == data_type)?, end(&self.maybe)?);
        Some(Bounds { low, high, varies: self.uncertain.clone(), unknown: Mask::None, fails: self.fails.clone() })
    }

    fn lists(&self, hits: &[BooleanBuffer]) -> Option<Hits> {
        Hits::new(self.rules.ids.iter().copied().zip(hits.iter().cloned()).collect())
    }

    /// A rule that may or may not be hit counts towards an end only if that moves the end outwards.
    fn score(&self, weights: &[(f64, f64)], is_float: bool) -> Option<Bounds> {
        let end = |weights: Vec<f64>, outwards: f64| {
            let hits = |(rule, weight): (usize, &f64)| {
                if weight * outwards > 0.0 { self.maybe[rule].clone() } else { self.surely[rule].clone() }
            };
            let hits = Vec::from_iter(weights.iter().enumerate().map(hits));
            match is_float {
                true => Some(score::floats(&hits, &weights, self.rows)),
                false => score::ints(&hits, &Vec::from_iter(weights.iter().map(|&weight| weight as i64)), self.rows),
            }
        };
        let (least, most) = weights.iter().copied().unzip();
        // With an exact score, the ordinary evaluator computes what follows from it, once and not for both ends.
        let bounds = match self.uncertain.is_empty() && weights.iter().all(|(least, most)| least == most) {
            true => Bounds::exact(end(least, -1.0)?),
            false => Bounds::between(end(least, -1.0)?, end(most, 1.0)?, Mask::None),
        };
        Some(Bounds { fails: self.fails.clone(), ..bounds })
    }
}
