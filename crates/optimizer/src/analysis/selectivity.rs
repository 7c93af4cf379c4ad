//! Estimates from the statistics in the inputs' footers: the share of rows that pass a condition, and how many values
//! the two sides of a join key are drawn from.
//!
//! Values are taken to be spread evenly over their range, and columns to be independent of each other.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, TimeUnit};
use baton_plan::{Expr, ExprKind, Input};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::estimate::{Estimate, SELECTIVITY};

/// The share of a column's values that are taken to be NULL.
const NULL_SHARE: f64 = 0.05;
/// A wrong guess about so few rows cannot cost much. In a larger table, skew may make a rare-looking value common.
const FEW_ROWS: f64 = 100_000.0;
const LEAST_SHARE_OF_MANY: f64 = 0.01;

/// What the files show of a column, besides its number of values.
#[derive(Clone, Copy, Debug)]
pub(super) struct Statistics {
    /// Its input, and its position there.
    pub source: (usize, usize),
    /// What its values lie between, as multiples of the [`step`] of its type. This may be far wider than the `span`.
    range: Option<(f64, f64)>,
    /// How many values lie between its least and its greatest, if its type has steps.
    span: Option<f64>,
    /// Whether the table has a row for each of those, or more.
    is_dense: bool,
}

impl Statistics {
    pub fn of(inputs: &[Input], source @ (input, column): (usize, usize)) -> Option<Self> {
        let input = &inputs[input];
        let values = input.variety.get(column).copied().flatten()?;
        let span = has_steps(input.schema.field(column).data_type()).then_some(values.max(1) as f64);
        let all = Self { source, range: None, span, is_dense: span.is_some() && values <= input.rows };
        let range = input.ranges.get(column).copied().flatten();
        Some(range.map_or(all, |(low, high)| all.within(low as f64, high as f64)))
    }

    /// The values are taken to lie wherever in the range the most are left, as to guess too few rows is the worse error.
    fn within(self, least: f64, greatest: f64) -> Self {
        let (low, high) = self.range.map_or((least, greatest), |(low, high)| (low.max(least), high.min(greatest)));
        Self { range: Some((low, high)), span: self.span.map(|span| span.min(high - low + 1.0).max(1.0)), ..self }
    }
}

/// The columns that a condition has restricted so far, each with its number of values.
type Narrowed = BTreeMap<usize, (f64, Statistics)>;

/// How many values one key of a join has.
#[derive(Clone, Copy)]
pub(crate) struct KeyValues {
    /// On the left, and on the right.
    sides: [f64; 2],
    /// One pair of rows in so many has equal values.
    pub shared: f64,
}

impl KeyValues {
    pub fn of((left, of_left): (&Estimate, &Expr), (right, of_right): (&Estimate, &Expr)) -> Self {
        let sides = [left.groups([of_left]), right.groups([of_right])];
        // The values that are left on one side are usually among those of the other. But if they are drawn from a
        // dense range, as generated keys are, each side may have kept any part of that.
        let drawn_from = || {
            let (left, right) = (left.statistics(of_left)?.1, right.statistics(of_right)?.1);
            (left.is_dense || right.is_dense).then_some(left.span?.min(right.span?))
        };
        Self { sides, shared: sides[0].max(sides[1]).max(drawn_from().unwrap_or(1.0)) }
    }

    /// One pair in so many is equal in all of `keys`, where the two sides have so many `rows`.
    pub fn together(keys: impl Iterator<Item = Self> + Clone, rows: [f64; 2]) -> f64 {
        let combinations = |side: usize| keys.clone().map(|key| key.sides[side]).product::<f64>().min(rows[side]);
        keys.clone().map(|key| key.shared).fold(combinations(0).max(combinations(1)), f64::max)
    }
}

impl Estimate {
    /// The share of the rows that pass `condition`, if the statistics say anything about it.
    pub fn share(&self, condition: &Expr) -> Option<f64> {
        let share = self.share_of(condition, &mut Narrowed::new())?;
        Some(if self.rows > FEW_ROWS { share.max(LEAST_SHARE_OF_MANY) } else { share })
    }

    /// The columns that have fewer values in the rows that pass `condition`.
    pub(super) fn narrowed_by(&self, condition: &Expr) -> Narrowed {
        let mut narrowed = Narrowed::new();
        self.share_of(condition, &mut narrowed);
        narrowed
    }

    /// The position and the statistics of the stored column that `value` is, apart from casts that keep its order.
    pub(super) fn statistics(&self, value: &Expr) -> Option<(usize, Statistics)> {
        let column = uncast(value).as_column()?;
        Some((column, self.statistics[column]?))
    }

    fn share_of(&self, condition: &Expr, narrowed: &mut Narrowed) -> Option<f64> {
        let both_known =
            |a: Option<f64>, b: Option<f64>| a.or(b).map(|_| (a.unwrap_or(SELECTIVITY), b.unwrap_or(SELECTIVITY)));
        let aside = |part: &Expr| self.share_of(part, &mut narrowed.clone());
        match &condition.kind {
            ExprKind::Binary(Operator::Or, a, b) => both_known(aside(a), aside(b)).map(|(a, b)| a + b - a * b),
            ExprKind::Not(inner) => aside(inner).map(|share| (1.0 - share).max(NULL_SHARE)),
            ExprKind::Binary(Operator::And, a, b) => {
                both_known(self.share_of(a, narrowed), self.share_of(b, narrowed)).map(|(a, b)| a * b)
            }
            ExprKind::IsNull(value) => self.statistics(value).map(|_| NULL_SHARE),
            ExprKind::InList(value, list) => self.among(value, list.len() as f64, narrowed),
            ExprKind::Binary(operator, a, b) if is_constant(b) => self.compared(a, *operator, b, narrowed),
            ExprKind::Binary(operator, a, b) if is_constant(a) => self.compared(b, operator.swap()?, a, narrowed),
            _ => None,
        }
    }

    fn narrowing<'a>(&self, value: &Expr, narrowed: &'a mut Narrowed) -> Option<&'a mut (f64, Statistics)> {
        let (column, statistics) = self.statistics(value)?;
        Some(narrowed.entry(column).or_insert((self.distinct[column], statistics)))
    }

    /// The share that has one of so many values.
    fn among(&self, value: &Expr, count: f64, narrowed: &mut Narrowed) -> Option<f64> {
        let (values, _) = self.narrowing(value, narrowed)?;
        let before = std::mem::replace(values, values.min(count).max(1.0));
        Some(*values / before)
    }

    fn compared(&self, value: &Expr, operator: Operator, constant: &Expr, narrowed: &mut Narrowed) -> Option<f64> {
        let bound = || in_steps_of(value, constant);
        let (least, greatest) = match operator {
            Operator::Eq => return self.among(value, 1.0, narrowed),
            Operator::NotEq => return Some((1.0 - self.among(value, 1.0, &mut narrowed.clone())?).max(0.5)),
            Operator::Lt => (f64::MIN, bound()?.ceil() - 1.0),
            Operator::LtEq => (f64::MIN, bound()?.floor()),
            Operator::Gt => (bound()?.floor() + 1.0, f64::MAX),
            Operator::GtEq => (bound()?.ceil(), f64::MAX),
            _ => return None,
        };
        let (values, statistics) = self.narrowing(value, narrowed)?;
        let before = statistics.range.and(statistics.span)?;
        *statistics = statistics.within(least, greatest);
        let share = statistics.span? / before;
        *values = (*values * share).max(1.0);
        Some(share)
    }
}

/// A `constant` as the column that is `value` would store it.
pub(super) fn in_steps_of(value: &Expr, constant: &Expr) -> Option<f64> {
    Some(number(constant)? / step(&uncast(value).data_type)?)
}

pub(super) fn uncast(value: &Expr) -> &Expr {
    match &value.kind {
        ExprKind::Cast(inner) if value.data_type.is_numeric() && inner.data_type.is_numeric() => uncast(inner),
        ExprKind::Cast(inner) if value.data_type.is_temporal() && inner.data_type.is_temporal() => uncast(inner),
        _ => value,
    }
}

fn is_constant(expr: &Expr) -> bool {
    !expr.any(&|part| part.as_column().is_some())
}

fn has_steps(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_decimal() || data_type.is_temporal()
}

/// The difference between two neighbouring values of a type. Times are in days.
fn step(data_type: &DataType) -> Option<f64> {
    let in_a_day = |digits: f64| libm::pow(10.0, -digits) / 86_400.0;
    match data_type {
        DataType::Decimal128(_, scale) => Some(libm::pow(10.0, -f64::from(*scale))),
        DataType::Timestamp(TimeUnit::Second, _) => Some(in_a_day(0.0)),
        DataType::Timestamp(TimeUnit::Millisecond, _) => Some(in_a_day(3.0)),
        DataType::Timestamp(TimeUnit::Microsecond, _) => Some(in_a_day(6.0)),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(in_a_day(9.0)),
        other => (other.is_integer() || *other == DataType::Date32).then_some(1.0),
    }
}

/// About the value of a constant number, date or time.
fn number(constant: &Expr) -> Option<f64> {
    use ScalarValue::*;
    match &uncast(constant).kind {
        ExprKind::Binary(Operator::Plus, a, b) => Some(number(a)? + number(b)?),
        ExprKind::Binary(Operator::Minus, a, b) => Some(number(a)? - number(b)?),
        ExprKind::Binary(Operator::Multiply, a, b) => Some(number(a)? * number(b)?),
        ExprKind::Literal(Date32(days)) => days.map(f64::from),
        ExprKind::Literal(IntervalMonthDayNano(span)) => span.map(|span| 30.4 * span.months as f64 + span.days as f64),
        ExprKind::Literal(
            time @ (TimestampSecond(ticks, _)
            | TimestampMillisecond(ticks, _)
            | TimestampMicrosecond(ticks, _)
            | TimestampNanosecond(ticks, _)),
        ) => Some((*ticks)? as f64 * step(&time.data_type())?),
        ExprKind::Literal(value) if value.data_type().is_numeric() => match value.cast_to(&DataType::Float64).ok()? {
            Float64(value) => value,
            _ => None,
        },
        _ => None,
    }
    .filter(|number| number.is_finite())
}
