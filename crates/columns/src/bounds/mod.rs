//! Interval arithmetic: evaluates expressions once for a whole range of states.
//!
//! An [`Evaluator`](crate::Evaluator) gives each row's value in one version. A [`BoundsEvaluator`] gives [`Bounds`] that
//! hold each row's value for every state in a box, and the rows for which some state in the box may be an error. It
//! never fails itself: what it cannot follow is unknown, and may fail.
//!
//! The ends of an interval are computed by the same kernels, in the same order, as the value would be. Rounding to the
//! nearest float is monotone, so they need no allowance for it. Only functions that are not rounded exactly, such as
//! `exp`, are widened.

mod arithmetic;
mod frame;
mod functions;
mod logic;
mod mask;
mod rules;
mod value;

use std::ops::RangeInclusive;

use baton_expr::Expr;
use baton_sandbox::{Supervisor, ensure_memory};

use self::frame::BoundsFrame;
pub use self::{mask::Mask, rules::RuleBounds, value::Bounds};
use crate::{
    Iteration,
    eval::{Dag, DagBuilder, NodeId},
};

/// A list of expressions, compiled for interval arithmetic.
#[derive(Debug)]
pub struct BoundsEvaluator {
    dag: Dag,
    roots: Vec<NodeId>,
}

/// What expressions may know of a box, other than through their columns.
#[derive(Clone, Copy)]
pub struct BoundsContext<'a> {
    /// Some version in the box. `$last` is the same in all.
    pub iteration: &'a Iteration,
    /// The values of `$iteration`.
    pub versions: &'a RangeInclusive<i64>,
    /// Nothing is known of a call of any other rule set.
    pub rules: &'a [RuleBounds],
}

impl BoundsEvaluator {
    /// Compiles `expressions`.
    pub fn new(expressions: &[Expr]) -> Self {
        let mut builder = DagBuilder::default();
        let roots =
            expressions.iter().inspect(|_| ensure_memory(0)).map(|expression| builder.add(expression)).collect();
        Self { dag: builder.finish(), roots }
    }

    /// The bounds of each expression, and the rows for which any of them may fail. The bounds of such a row mean nothing.
    pub fn evaluate(&self, columns: &[Bounds], rows: usize, context: BoundsContext) -> (Vec<Bounds>, Mask) {
        // No guard keeps a row from a function here, and no filter.
        let mut values =
            Supervisor::speculate(|| BoundsFrame::evaluate(&self.dag, &self.roots, columns, rows, context));
        let fails = values.iter_mut().map(|value| std::mem::replace(&mut value.fails, Mask::None));
        let fails = fails.fold(Mask::None, |all, fails| all.or(&fails));
        (values, fails)
    }
}
