//! From a condition on one column of an input to ranges of that column's values.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, columns_of};
use baton_types::{Filter, Test, Value};
use datafusion_expr::Operator::{self, Eq, Gt, GtEq, LikeMatch, Lt, LtEq, NotEq};

use super::{Calculator, MOST_TESTS, wanted::Clause};

/// Each item of an `IN` over a function takes a search. Of a longer list only the least and the greatest count.
const MOST_SEARCHES: usize = 16;

impl Calculator {
    /// It passes each row for which the clause holds, or is an error.
    pub(super) fn filter(&self, Clause { value, is_true }: &Clause) -> Option<Filter> {
        let truth = Value::Number((*is_true).into());
        if columns_of([value]).is_empty() {
            return Some(if self.constant(value)? == truth { Filter::ALWAYS } else { Filter::NEVER });
        }
        match &value.kind {
            ExprKind::Column(_) => self.compared(value, Eq, truth),
            ExprKind::IsNull(tested) if *is_true => Some(Filter::Leaf(Test::IsNull(tested.as_column()?))),
            ExprKind::IsNull(tested) => Some(Filter::Leaf(Test::Within(tested.as_column()?, None, None))),
            ExprKind::Binary(operator @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), left, right) => {
                (left.data_type == right.data_type).then_some(())?;
                let operator = if *is_true { *operator } else { operator.negate()? };
                match self.constant(right) {
                    Some(constant) => self.compared(left, operator, constant),
                    None => self.compared(right, operator.swap()?, self.constant(left)?),
                }
            }
            ExprKind::InList(tested, list) => {
                let items = list.iter().filter(|item| !item.is_null());
                let typed = items.map(|item| item.to_array().ok().filter(|it| *it.data_type() == tested.data_type));
                self.among(tested, typed.map(|item| Value::of(&item?, 0)).collect::<Option<_>>()?, *is_true)
            }
            ExprKind::Binary(LikeMatch, text, pattern) if *is_true && !value.can_fail() => {
                let Value::Text(pattern) = self.constant(pattern)? else { return None };
                self.begins_with(text, pattern.split(|byte| b"%_".contains(byte)).next()?)
            }
            ExprKind::Function(function, arguments) if *is_true && function.name() == "starts_with" => {
                let Value::Text(prefix) = self.constant(&arguments[1])? else { return None };
                self.begins_with(&arguments[0], &prefix)
            }
            _ => None,
        }
    }

    fn begins_with(&self, text: &Expr, prefix: &[u8]) -> Option<Filter> {
        self.within(text, Some(Value::Text(prefix.into())), Some(Value::above_prefix(prefix)))
    }

    fn among(&self, value: &Expr, items: Vec<Value>, is_true: bool) -> Option<Filter> {
        let most = if as_stored(value).as_column().is_some() { MOST_TESTS / 2 } else { MOST_SEARCHES };
        let (least, greatest) = (items.iter().min()?.clone(), items.iter().max()?.successor());
        if items.len() > most {
            return self.within(value, Some(least), Some(greatest)).filter(|_| is_true);
        }
        let tests = items.into_iter().map(|item| self.compared(value, if is_true { Eq } else { NotEq }, item));
        tests.collect::<Option<Vec<_>>>().map(if is_true { Filter::any } else { Filter::all })
    }

    fn compared(&self, value: &Expr, operator: Operator, constant: Value) -> Option<Filter> {
        let (after, at) = (Some(constant.successor()), Some(constant));
        match operator {
            Eq => self.within(value, at, after),
            Lt => self.within(value, None, at),
            LtEq => self.within(value, None, after),
            Gt => self.within(value, after, None),
            GtEq => self.within(value, at, None),
            NotEq => Some(Filter::any([self.within(value, None, at)?, self.within(value, after, None)?])),
            _ => None,
        }
    }

    fn within(&self, value: &Expr, from: Option<Value>, until: Option<Value>) -> Option<Filter> {
        let value = as_stored(value);
        let Some(column) = value.as_column() else { return self.inverse(value, from, until) };
        // Writers leave NaN out of their statistics, so any part may have one.
        let passes_nan = value.data_type.is_floating() && until.as_ref().is_none_or(|until| *until > Value::NAN);
        (!passes_nan).then_some(Filter::Leaf(Test::Within(column, from, until)))
    }
}

/// Without the casts that cannot fail, and leave each [`Value`] as it is.
fn as_stored(value: &Expr) -> &Expr {
    let ExprKind::Cast(inner) = &value.kind else { return value };
    match (&inner.data_type, &value.data_type) {
        (DataType::Float32, DataType::Float64) => as_stored(inner),
        (from, to) if from.is_integer() && to.is_integer() && value.is_total() => as_stored(inner),
        _ => value,
    }
}
