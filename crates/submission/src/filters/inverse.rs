//! From a range of an increasing function of a column, such as `CAST(filed_at AS DATE)`, to a range of the column itself.
//!
//! The ends are found by a search with the run's own evaluator, so rounding, scales and time zones come out as they will there.

use std::{ops::RangeInclusive, sync::Arc};

use arrow::{
    array::{ArrayRef, Decimal128Array, Int64Array},
    compute::cast,
    datatypes::{DataType, TimeUnit},
};
use baton_columns::{Batch, Column, Evaluator};
use baton_plan::{Expr, ExprKind};
use baton_types::{Filter, Test, Value};
use datafusion_expr::Operator::{Divide, Minus, Multiply, Plus};

use super::Calculator;

/// Each step of a search tries so many values at once.
const PROBES: i128 = 32;
/// From 1700 to 2240, in days since 1970. Every unit of time holds those.
const USUAL_DAYS: i128 = 98_600;

impl Calculator {
    /// It passes the rows whose `value` is at least `from` and less than `until`, and those for which that may fail.
    pub(super) fn inverse(&self, value: &Expr, from: Option<Value>, until: Option<Value>) -> Option<Filter> {
        let argument = self.increases_with(value)?;
        let evaluator = Evaluator::new(&[value.renumbered(|_| 0)]);
        let function = |numbers: &[i128]| {
            let column = Column::from_arrow(&array_of(numbers, &argument.data_type)?);
            let results = self.evaluate(&evaluator, &Batch::new(vec![column], numbers.len()))?;
            (0..numbers.len()).map(|row| Value::of(&results, row)).collect::<Option<Vec<_>>>()
        };
        // Such a function fails only by overflow, so it has a value everywhere between two arguments for which it has one.
        let (mut least, mut greatest) = domain(&argument.data_type)?.into_inner();
        while function(&[least, greatest]).is_none() {
            (least, greatest) = (greatest > 0).then_some((least / 16, greatest / 16))?;
        }
        let first = |bound: Value| first_to_reach(&function, least..=greatest, &bound);
        let (start, end) = (from.map_or(Some(least), first)?, until.map_or(Some(greatest + 1), first)?);
        let column = argument.as_column()?;
        let ranges = [(None, Some(least)), (Some(start), Some(end)), (Some(greatest + 1), None)];
        let ranges = ranges.into_iter().filter(|(from, until)| from != until);
        let tests = ranges.map(|(from, until)| Test::Within(column, from.map(Value::Number), until.map(Value::Number)));
        Some(Filter::any(tests.map(Filter::Leaf)))
    }

    /// The column, if a greater value in it never gives a lesser `value`, and NULL gives NULL.
    fn increases_with<'a>(&self, value: &'a Expr) -> Option<&'a Expr> {
        let is_exact = |it: &Expr| it.data_type.is_integer() || it.data_type.is_decimal();
        let argument = match &value.kind {
            ExprKind::Column(_) => return Some(value),
            ExprKind::Cast(inner) if keeps_order(&inner.data_type, &value.data_type) => inner,
            ExprKind::Binary(operator, left, right) if is_exact(left) && is_exact(right) => {
                match (operator, self.constant(right)?) {
                    (Plus | Minus, _) | (Multiply | Divide, Value::Number(1..)) => left,
                    _ => return None,
                }
            }
            ExprKind::Function(function, arguments) => {
                let [part, time] = &arguments[..] else { return None };
                let Value::Text(part) = self.constant(part)? else { return None };
                let is_year = function.name() == "date_part" && part.eq_ignore_ascii_case(b"year");
                ((is_year || function.name() == "date_trunc") && has_steady_clock(&time.data_type)).then_some(time)?
            }
            _ => return None,
        };
        self.increases_with(argument)
    }
}

fn keeps_order(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (Date32, Timestamp(..)) | (Timestamp(_, Some(_)), Timestamp(_, Some(_))) | (Timestamp(..), Int64) => true,
        _ if from.is_integer() || from.is_decimal() => to.is_numeric(),
        _ => has_steady_clock(from) && has_steady_clock(to),
    }
}

/// In most zones the clocks go back once a year, and in some from one day to the day before.
fn has_steady_clock(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(_, zone) => matches!(zone.as_deref(), None | Some("UTC" | "Etc/UTC" | "+00:00")),
        other => *other == DataType::Date32,
    }
}

/// The values among which to search. Rows with any others are never pruned.
fn domain(data_type: &DataType) -> Option<RangeInclusive<i128>> {
    use {DataType::*, TimeUnit::*};
    let greatest = match data_type {
        Decimal128(digits, _) => 10_i128.pow(u32::from(*digits).min(30)) - 1,
        Date32 => USUAL_DAYS,
        Timestamp(Second, _) => USUAL_DAYS * 86_400,
        Timestamp(Millisecond, _) => USUAL_DAYS * 86_400_000,
        Timestamp(Microsecond, _) => USUAL_DAYS * 86_400_000_000,
        Timestamp(Nanosecond, _) => USUAL_DAYS * 86_400_000_000_000,
        _ if data_type.is_integer() => (1 << (8 * data_type.primitive_width()? - 1)) - 1,
        _ => return None,
    };
    Some(if data_type.is_unsigned_integer() { 0 } else { -greatest }..=greatest)
}

fn array_of(numbers: &[i128], data_type: &DataType) -> Option<ArrayRef> {
    match data_type {
        DataType::Decimal128(..) => {
            Some(Arc::new(Decimal128Array::from(numbers.to_vec()).with_data_type(data_type.clone())))
        }
        _ => cast(&Int64Array::from_iter_values(numbers.iter().map(|&number| number as i64)), data_type).ok(),
    }
}

/// The least of the `arguments` for which an increasing `function` is at least the `bound`, or else the number after them.
fn first_to_reach(
    function: &dyn Fn(&[i128]) -> Option<Vec<Value>>,
    arguments: RangeInclusive<i128>,
    bound: &Value,
) -> Option<i128> {
    let (mut low, mut high) = (*arguments.start(), arguments.end() + 1);
    while low < high {
        let probes = Vec::from_iter((0..PROBES).map(|probe| low + (high - low) * probe / PROBES));
        let below = function(&probes)?.partition_point(|result| result < bound);
        (low, high) = (probes[..below].last().map_or(low, |last| last + 1), probes.get(below).map_or(high, |it| *it));
    }
    Some(low)
}

#[test]
fn a_search_finds_the_first_argument() {
    let tenth = |numbers: &[i128]| Some(numbers.iter().map(|number| Value::Number(number.div_euclid(10))).collect());
    for bound in -120..120 {
        let found = first_to_reach(&tenth, -1000..=1000, &Value::Number(bound));
        assert_eq!(found, Some((bound * 10).clamp(-1000, 1001)));
    }
}
