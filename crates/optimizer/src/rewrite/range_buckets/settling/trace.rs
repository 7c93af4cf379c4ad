//! Follows a rank through the expressions that read it, to what is known of their values within one range bucket.

use std::collections::BTreeMap;

use baton_plan::{Expr, ExprKind, Graph, NodeId, Relation, columns_of};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{self, *};

use crate::rewrite::builder::{binary, not};
use crate::rewrite::descent::descend;

/// What is known of a value that depends on a row's place. Its expressions are over the table of range buckets.
#[derive(Clone)]
pub(super) struct Trace {
    /// It is never below the first or above the second. A condition that is NULL may be ignored.
    pub bounds: Option<[Expr; 2]>,
    /// Unless one of these is true, it is the same at every place of the range bucket.
    pub differs: Vec<Expr>,
}

/// The traces of some of a node's columns.
pub(super) type Traces = BTreeMap<usize, Trace>;

/// What a rank is compared with: the value of an expression for some row of a state table.
#[derive(PartialEq)]
pub(super) struct Threshold {
    pub state: usize,
    pub value: Expr,
}

impl Trace {
    /// A value that is the same at every place.
    pub fn known(value: Expr) -> Self {
        Self { bounds: Some([value.clone(), value]), differs: Vec::new() }
    }

    /// A value that is not `is_coarse` differs in nearly every range bucket, and is taken to do so in all.
    pub fn between(low: Expr, high: Expr, is_coarse: bool) -> Self {
        let differs = if is_coarse { binary(IsDistinctFrom, &low, &high) } else { Expr::literal(true.into()) };
        Self { bounds: Some([low, high]), differs: vec![differs] }
    }
}

/// Traces expressions, and lists the thresholds that it meets.
pub(super) struct Tracer<'a> {
    pub graph: &'a Graph,
    /// `None` where there is no state to read.
    pub thresholds: Option<Vec<Threshold>>,
    /// The position of the first threshold's least value.
    pub first_column: usize,
}

impl Tracer<'_> {
    /// The trace of an expression over the columns of `node`, unless it reads none that has one.
    pub fn trace(&mut self, expr: &Expr, node: NodeId, traces: &Traces) -> Option<Trace> {
        if let Some(column) = expr.as_column() {
            return traces.get(&column).cloned();
        }
        let children: Vec<_> = expr.children().into_iter().map(|child| self.trace(child, node, traces)).collect();
        let mut differs: Vec<Expr> = Vec::new();
        for test in children.iter().flatten().flat_map(|child| &child.differs) {
            differs.extend((!differs.contains(test)).then(|| test.clone()));
        }
        if differs.is_empty() {
            return known(expr, traces).filter(|_| !columns_of([expr]).is_empty()).map(Trace::known);
        }
        let bounds = |at: usize| children[at].as_ref()?.bounds.clone();
        Some(match &expr.kind {
            ExprKind::Binary(operator @ (Lt | LtEq | Gt | GtEq), left, right) => {
                let mut side = |at: usize, value| bounds(at).or_else(|| self.range(value, node));
                match side(0, left).zip(side(1, right)) {
                    Some((left, right)) => compared(*operator, left, right),
                    None => Trace { bounds: None, differs },
                }
            }
            ExprKind::Function(function, _)
                if function.name() == "floor" && children.len() == 1 && expr.data_type.is_floating() =>
            {
                match bounds(0).map(|ends| ends.map(|end| with_child(expr, 0, end))) {
                    Some([low, high]) => Trace::between(low, high, true),
                    None => Trace { bounds: None, differs },
                }
            }
            _ => Trace { bounds: monotone(expr, bounds), differs },
        })
    }

    /// The least and the greatest value that a constant, or a threshold in the state, can have.
    fn range(&mut self, value: &Expr, node: NodeId) -> Option<[Expr; 2]> {
        if matches!(value.kind, ExprKind::Literal(_)) {
            return Some([value.clone(), value.clone()]);
        }
        let (thresholds, threshold) = (self.thresholds.as_mut()?, threshold(self.graph, value.clone(), node)?);
        let at = thresholds.iter().position(|known| *known == threshold).unwrap_or(thresholds.len());
        thresholds.extend((at == thresholds.len()).then_some(threshold));
        Some([0, 1].map(|end| Expr::column(self.first_column + 2 * at + end, value.data_type.clone())))
    }
}

/// The value of an expression that cannot fail, and reads only columns that are [known](Trace::known).
pub(super) fn known(expr: &Expr, traces: &Traces) -> Option<Expr> {
    if let Some(column) = expr.as_column() {
        return Some(traces.get(&column).filter(|trace| trace.differs.is_empty())?.bounds.as_ref()?[0].clone());
    }
    let children = expr.children().into_iter().map(|child| known(child, traces)).collect::<Option<Vec<_>>>()?;
    let mut value = (expr.is_total() && !expr.depends_on_version()).then(|| expr.clone())?;
    value.children_mut().into_iter().zip(children).for_each(|(child, known)| *child = known);
    // A chain of steps could double it again and again.
    Some(value).filter(|value| value.effort() <= 4 * Expr::CALL_EFFORT)
}

fn compared(operator: Operator, [least, most]: [Expr; 2], [other_least, other_most]: [Expr; 2]) -> Trace {
    let (when_least, when_most) = (binary(operator, &least, &other_most), binary(operator, &most, &other_least));
    match operator {
        Gt | GtEq => Trace::between(when_least, when_most, true),
        _ => Trace::between(when_most, when_least, true),
    }
}

/// The bounds of an expression that only rises or only falls with its one operand that has `bounds`.
fn monotone(expr: &Expr, bounds: impl Fn(usize) -> Option<[Expr; 2]>) -> Option<[Expr; 2]> {
    let rising = |at: usize| Some(bounds(at)?.map(|end| with_child(expr, at, end)));
    let falling = |[low, high]: [Expr; 2]| [high, low];
    match &expr.kind {
        ExprKind::Not(_) => Some(falling(bounds(0)?.map(|end| not(&end)))),
        _ if !expr.data_type.is_floating() => None,
        ExprKind::Cast(value) if value.data_type.is_numeric() && expr.is_total() => rising(0),
        ExprKind::Binary(Plus | Minus | Multiply | Divide, _, right) if is_moderate(right) => rising(0),
        ExprKind::Binary(Plus | Multiply, left, _) if is_moderate(left) => rising(1),
        ExprKind::Binary(Minus, left, _) if is_moderate(left) => rising(1).map(falling),
        _ => None,
    }
}

/// Whether it is a positive constant, with which no arithmetic makes a NaN or a negative zero.
fn is_moderate(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Literal(ScalarValue::Float64(Some(1e-9..=1e9))))
}

fn with_child(expr: &Expr, at: usize, child: Expr) -> Expr {
    let mut changed = expr.clone();
    *changed.children_mut()[at] = child;
    changed
}

/// `value`, which is over the columns of `node`, as an expression that can be evaluated for all rows of a state table.
fn threshold(graph: &Graph, mut value: Expr, mut node: NodeId) -> Option<Threshold> {
    loop {
        node = match &graph.nodes[node].relation {
            Relation::State(state) => {
                let is_fit = value.data_type.is_numeric() && !value.can_fail() && !columns_of([&value]).is_empty();
                return is_fit.then_some(Threshold { state: *state, value });
            }
            // Without a row it gives NULL, of which only these make NULL for sure.
            Relation::Single(input)
                if !value.any(&|part| !matches!(part.kind, ExprKind::Column(_) | ExprKind::Cast(_))) =>
            {
                *input
            }
            Relation::Window(input, _) if columns_of([&value]).last()? < &graph.width(*input) => *input,
            _ => {
                let mut descent = descend(graph, node, &[value], |made| made.effort() <= Expr::CALL_EFFORT)?;
                value = descent.exprs.pop()?;
                descent.input
            }
        };
    }
}
