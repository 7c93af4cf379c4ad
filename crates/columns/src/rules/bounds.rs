//! The numbers in a predicate that can only make it true of more rows as they move one way, such as the 500 in
//! `channel = 'phone' AND amount > 500`.

use baton_expr::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

/// Up to here, a few thousand numbers add up without an overflow, and a float holds each of them.
pub(crate) const MOST_MAGNITUDE: f64 = (1u64 << 40) as f64;

/// A predicate, taken apart.
#[derive(Clone, Debug)]
pub(crate) struct Bounded {
    /// The predicate, with zeros for its bounds.
    pub shape: Expr,
    /// Each with the sign by which a greater one lets more rows pass.
    pub bounds: Vec<f64>,
}

impl Bounded {
    pub fn new(predicate: &Expr) -> Self {
        let (mut shape, mut bounds) = (predicate.clone(), Vec::new());
        replace_bounds(&mut shape, &mut |bound| {
            bounds.push(bound);
            0.0
        });
        Self { shape, bounds }
    }

    /// Whether this is true of every row that `other` is; and fails for any row that `other` fails for.
    pub fn covers(&self, other: &Self) -> bool {
        self.shape == other.shape && self.bounds.iter().zip(&other.bounds).all(|(own, other)| own >= other)
    }

    /// The predicate, with each bound moved outwards by about so much.
    pub fn loosened(&self, slacks: impl IntoIterator<Item = f64>) -> Expr {
        let (mut predicate, mut bounds) = (self.shape.clone(), self.bounds.iter().zip(slacks));
        replace_bounds(&mut predicate, &mut |_| {
            let (bound, slack) = bounds.next().expect("each bound has a slack");
            (bound + slack).min(MOST_MAGNITUDE)
        });
        predicate
    }
}

fn replace_bounds(condition: &mut Expr, replace: &mut impl FnMut(f64) -> f64) {
    use Operator::*;
    let ExprKind::Binary(operator, left, right) = &mut condition.kind else { return };
    let (literal, sign) = match (*operator, &mut left.kind, &mut right.kind) {
        (And | Or, ..) => {
            // The more rows the left of an `OR` settles, the fewer reach the right, and an error there would be missed.
            if *operator == And || !right.can_fail() {
                replace_bounds(left, replace);
            }
            return replace_bounds(right, replace);
        }
        (Lt | LtEq, _, ExprKind::Literal(literal)) | (Gt | GtEq, ExprKind::Literal(literal), _) => (literal, 1.0),
        (Gt | GtEq, _, ExprKind::Literal(literal)) | (Lt | LtEq, ExprKind::Literal(literal), _) => (literal, -1.0),
        _ => return,
    };
    match literal {
        ScalarValue::Int64(Some(bound)) if (*bound as f64).abs() <= MOST_MAGNITUDE => {
            *bound = (sign * replace(sign * *bound as f64).ceil()) as i64;
        }
        ScalarValue::Float64(Some(bound)) if bound.abs() <= MOST_MAGNITUDE => *bound = sign * replace(sign * *bound),
        _ => {}
    }
}
