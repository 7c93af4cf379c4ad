//! What the planner asks of an expression, and how it moves one.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use crate::{Expr, ExprKind};

/// A set of column positions.
pub(crate) type Columns = BTreeSet<usize>;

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
    pub(crate) const CALL_EFFORT: usize = 4;

    /// Its position, if it is a bare column.
    pub fn as_column(&self) -> Option<usize> {
        if let ExprKind::Column(position) = self.kind { Some(position) } else { None }
    }

    /// Calls `visitor` on itself and on everything below it.
    pub(crate) fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Expr)) {
        visitor(self);
        self.children().into_iter().for_each(|child| child.visit(visitor));
    }

    /// Calls `visitor` on everything below it, and then on itself.
    pub(crate) fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Expr)) {
        self.children_mut().into_iter().for_each(|child| child.visit_mut(visitor));
        visitor(self);
    }

    /// Whether `test` holds of it or of anything below it.
    pub(crate) fn any(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        test(self) || self.children().into_iter().any(|child| child.any(test))
    }

    /// The same expression over columns that have moved.
    pub(crate) fn renumbered(&self, position: impl Fn(usize) -> usize) -> Expr {
        let mut moved = self.clone();
        moved.visit_mut(&mut |part| {
            if let ExprKind::Column(column) = &mut part.kind {
                *column = position(*column);
            }
        });
        moved
    }

    /// Whether one row can give different values in different versions.
    pub(crate) fn depends_on_version(&self) -> bool {
        self.any(&|part| matches!(part.kind, ExprKind::Iteration | ExprKind::Last | ExprKind::Rules(_)))
    }

    /// Whether values that fall in one group are the same in every way. The two zeros of a float are not.
    pub(crate) fn groups_exactly(&self) -> bool {
        !self.data_type.is_floating() && !self.data_type.is_nested()
    }

    /// About how many additions it is worth.
    pub(crate) fn effort(&self) -> usize {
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
            ExprKind::Rules(_) => 5 * Self::CALL_EFFORT,
            _ => 1,
        };
        own + self.children().into_iter().map(Expr::effort).sum::<usize>()
    }

    /// The operands of its outermost `AND`s, in the order in which they are evaluated.
    pub(crate) fn conjuncts(&self) -> Vec<&Expr> {
        match &self.kind {
            ExprKind::Binary(Operator::And, left, right) => [left.conjuncts(), right.conjuncts()].concat(),
            _ => vec![self],
        }
    }
}

/// Whether values of this type hold text.
pub(crate) fn holds_text(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => holds_text(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| holds_text(field.data_type())),
        other => *other == DataType::Utf8,
    }
}
