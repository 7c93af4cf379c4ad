//! What is known of a column, and of expressions over such columns.

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator as Symbol;

use super::score::applies_rules;
use crate::{Expr, ExprKind, Operator, Pipe, Threshold, both, columns_of, inline, try_inline};

#[derive(Clone)]
pub(super) enum Known {
    Nothing,
    /// It is this column of the prepared rows, as the sieved operator gets them.
    Fixed(usize),
    /// It is made from one row of a looked-up table.
    Looked(Threshold),
    /// Likewise, or it is NULL for want of a row.
    Padded(Threshold),
    Score,
    /// It is true only if the score reaches a threshold.
    Flag,
}

/// For a filter: a fixed condition that holds of every row which it keeps and which reaches no threshold.
pub(super) fn exception(operator: &Operator, input: &[Known]) -> Option<Expr> {
    let Operator::Filter(condition) = operator else { return None };
    let fixed = |part: &Expr| {
        let is_flag = |column: &usize| matches!(input[*column], Known::Flag);
        let (flags, others): (Vec<usize>, Vec<usize>) = columns_of([part]).into_iter().partition(is_flag);
        // The flag of such a row is false or NULL.
        let with_flag = |flag: Option<bool>| {
            let mut made = vec![Expr::literal(ScalarValue::Boolean(flag)); input.len()];
            for &column in &others {
                let Known::Fixed(at) = input[column] else { return None };
                made[column] = Expr::column(at, type_of(column, part));
            }
            Some(inline(part, &made))
        };
        let kind = ExprKind::Binary(Symbol::Or, with_flag(Some(false))?.into(), with_flag(None)?.into());
        (flags.len() <= 1 && !others.is_empty() && !part.depends_on_version())
            .then_some(Expr { kind, data_type: DataType::Boolean })
    };
    condition.conjuncts().into_iter().filter_map(fixed).reduce(both).filter(|_| !condition.can_fail())
}

fn type_of(column: usize, reader: &Expr) -> DataType {
    let mut found = DataType::Null;
    reader.visit(&mut |part| {
        if part.as_column() == Some(column) {
            found = part.data_type.clone();
        }
    });
    found
}

/// What an expression is, if it reads no more than one row of one looked-up table.
pub(super) fn threshold(expr: &Expr, input: &[Known]) -> Option<Known> {
    if let ExprKind::Cast(value) = &expr.kind
        && let Some(Known::Padded(threshold)) = value.as_column().map(|column| &input[column])
    {
        let value = Expr { kind: ExprKind::Cast(threshold.value.clone().into()), data_type: expr.data_type.clone() };
        return Some(Known::Padded(Threshold { lookup: threshold.lookup, value }));
    }
    let (mut lookup, mut made) = (None, vec![Expr::literal(false.into()); input.len()]);
    for column in columns_of([expr]) {
        let Known::Looked(threshold) = &input[column] else { return None };
        if threshold.lookup.zip(lookup).is_some_and(|(one, other)| one != other) {
            return None;
        }
        (lookup, made[column]) = (lookup.or(threshold.lookup), threshold.value.clone());
    }
    let value = try_inline(expr, &made).filter(|_| !applies_rules(expr))?;
    Some(Known::Looked(Threshold { lookup, value }))
}

pub(super) fn unknown(pipe: &Pipe) -> Vec<Known> {
    vec![Known::Nothing; pipe.schema.fields().len()]
}
