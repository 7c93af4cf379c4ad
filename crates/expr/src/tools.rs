//! What the planner asks of an expression, and how it moves one.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use crate::{Expr, ExprKind, size::MAX_EXPR_DEPTH};

/// How much one inlining may add to an expression, besides one copy of the largest thing that it puts in.
const MAX_GROWTH: usize = 1000;

/// A set of column positions.
pub type Columns = BTreeSet<usize>;

/// The columns that any of `exprs` reads.
pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Columns {
    let mut columns = Columns::new();
    for expr in exprs {
        expr.visit(&mut |part| columns.extend(part.as_column()));
    }
    columns
}

impl Expr {
    /// The [`Expr::effort`] of a function, a division of integers, or anything done to text.
    pub const CALL_EFFORT: usize = 4;

    /// Its position, if it is a bare column.
    pub fn as_column(&self) -> Option<usize> {
        if let ExprKind::Column(position) = self.kind { Some(position) } else { None }
    }

    /// Calls `visitor` on itself and on everything below it.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Expr)) {
        visitor(self);
        self.any_child(|child| {
            child.visit(visitor);
            false
        });
    }

    /// Calls `visitor` on everything below it, and then on itself.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Expr)) {
        self.children_mut().into_iter().for_each(|child| child.visit_mut(visitor));
        visitor(self);
    }

    /// Whether `test` holds of it or of anything below it.
    pub fn any(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        test(self) || self.any_child(|child| child.any(test))
    }

    /// The same expression over columns that have moved.
    pub fn renumbered(&self, position: impl Fn(usize) -> usize) -> Expr {
        let mut moved = self.clone();
        moved.visit_mut(&mut |part| {
            if let ExprKind::Column(column) = &mut part.kind {
                *column = position(*column);
            }
        });
        moved
    }

    /// Whether one row can give different values in different versions.
    pub fn depends_on_version(&self) -> bool {
        self.any(&|part| matches!(part.kind, ExprKind::Iteration | ExprKind::Last | ExprKind::Rules(_)))
    }

    /// Whether values that fall in one group are the same in every way. The two zeros of a float are not.
    pub fn groups_exactly(&self) -> bool {
        !self.data_type.is_floating() && !self.data_type.is_nested()
    }

    /// About how many additions it is worth.
    pub fn effort(&self) -> usize {
        let own = match &self.kind {
            ExprKind::Column(_) | ExprKind::Literal(_) => 0,
            ExprKind::Cast(value) if value.data_type.is_numeric() && self.data_type.is_numeric() => 0,
            ExprKind::Cast(_) | ExprKind::TryCast(_) | ExprKind::Function(..) => Self::CALL_EFFORT,
            ExprKind::Binary(Operator::Divide | Operator::Modulo, ..) if self.data_type.is_integer() => {
                Self::CALL_EFFORT
            }
            ExprKind::Binary(operator, ..) if operator.is_numerical_operators() || operator.is_logic_operator() => 1,
            ExprKind::Binary(operator, ..) if operator.supports_propagation() => 1,
            ExprKind::Binary(..) => Self::CALL_EFFORT,
            ExprKind::RangeBucket(..) | ExprKind::Likely(..) => Self::CALL_EFFORT,
            ExprKind::Rules(_) => 5 * Self::CALL_EFFORT,
            _ => 1,
        };
        let mut effort = own;
        self.any_child(|child| {
            effort += child.effort();
            false
        });
        effort
    }

    /// The operands of its outermost `AND`s, in the order in which they are evaluated.
    pub fn conjuncts(&self) -> Vec<&Expr> {
        match &self.kind {
            ExprKind::Binary(Operator::And, left, right) => [left.conjuncts(), right.conjuncts()].concat(),
            _ => vec![self],
        }
    }
}

/// Whether values of this type hold text.
pub fn holds_text(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => holds_text(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| holds_text(field.data_type())),
        other => *other == DataType::Utf8,
    }
}

/// [`inline`], unless the result would be too deep, or much larger than `expr` and the largest thing put into it.
///
/// Whatever inlines through one projection after another must use this, so that an expression grows by addition only. A
/// chain of steps that each name a column twice, or each mix two columns, would otherwise double it with each step.
pub fn try_inline(expr: &Expr, made: &[Expr]) -> Option<Expr> {
    let mut uses = BTreeMap::<usize, usize>::new();
    expr.visit(&mut |part| part.as_column().into_iter().for_each(|column| *uses.entry(column).or_default() += 1));
    let (mut added, mut largest, mut deepest) = (0, 0, 0);
    for (column, count) in uses {
        let (size, depth) = (made[column].size() - 1, made[column].depth() - 1);
        (added, largest, deepest) = (added + count * size, largest.max(size), deepest.max(depth));
    }
    let fits = added - largest <= MAX_GROWTH && (deepest == 0 || expr.depth() + deepest <= MAX_EXPR_DEPTH);
    fits.then(|| inline(expr, made))
}

/// An expression with each column replaced by what it is `made` of.
pub fn inline(expr: &Expr, made: &[Expr]) -> Expr {
    let mut inlined = expr.clone();
    inlined.visit_mut(&mut |part| {
        if let ExprKind::Column(column) = part.kind {
            *part = made[column].clone();
        }
    });
    inlined
}

/// `first AND second`.
pub fn both(first: Expr, second: Expr) -> Expr {
    Expr { data_type: first.data_type.clone(), kind: ExprKind::Binary(Operator::And, first.into(), second.into()) }
}

/// The value of a `WHERE`, an `ON` or a `HAVING`. NULL counts as false there, so it too makes an error on the other side
/// of an `AND` harmless.
pub fn never_null(condition: &Expr) -> Expr {
    let (operator, left, right) = match &condition.kind {
        ExprKind::Binary(operator @ (Operator::And | Operator::Or), left, right) => {
            (*operator, never_null(left), never_null(right))
        }
        _ => (Operator::IsNotDistinctFrom, condition.clone(), Expr::literal(true.into())),
    };
    Expr { kind: ExprKind::Binary(operator, left.into(), right.into()), data_type: DataType::Boolean }
}

/// The value as another type, unless it has that type already.
pub fn cast(value: Expr, to: &DataType) -> Expr {
    if value.data_type == *to { value } else { Expr { kind: ExprKind::Cast(value.into()), data_type: to.clone() } }
}
