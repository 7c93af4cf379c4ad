//! Comparisons, which give bitmaps. Where the bounds of a batch decide one, no row is read.

use std::ops::Not;

use arrow::{
    array::{Datum, StringViewArray},
    buffer::{BooleanBuffer, NullBuffer},
    compute::kernels::{cmp, comparison},
    datatypes::DataType,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{both_valid, operand::IntOperand};
use crate::{
    Column, Int, Values,
    column::width::{TEXT_FACTOR, most_bytes},
    column::{constant_int, with_width},
    simd, with_ints,
};

/// Every comparison is one of these, with its sides swapped or its result negated.
#[derive(Clone, Copy, PartialEq)]
enum Test {
    Equal,
    Greater,
}

pub(super) fn order(operator: Operator, left: &Column, right: &Column) -> Option<Column> {
    if let Some(result) = same_for_whole_table(operator, left, right) {
        return Some(Column::constant(result.into(), left.rows()));
    }
    let (test, left, right, is_negated) = match operator {
        Operator::Eq | Operator::NotEq => (Test::Equal, left, right, operator == Operator::NotEq),
        Operator::Gt | Operator::LtEq => (Test::Greater, left, right, operator == Operator::LtEq),
        _ => (Test::Greater, right, left, operator == Operator::GtEq),
    };
    let bits = slots(test, left, right)?;
    Some(Column::from_bools(if is_negated { simd::not(&bits) } else { bits }, both_valid(left, right)))
}

/// Of a constant and a column that is looked up in a small table: the result, if all that table's rows have the same.
fn same_for_whole_table(operator: Operator, left: &Column, right: &Column) -> Option<bool> {
    let (operator, value, column) = match left.as_constant() {
        Some(value) => (operator, value, right),
        None => (operator.swap()?, right.as_constant()?, left),
    };
    let most_rows = column.rows() / 64;
    let table =
        column.as_look_up(most_rows).filter(|found| !found.may_miss() && found.table.rows() <= most_rows)?.table;
    let results = order(operator, &Column::constant(value.clone(), table.rows()), table)?;
    let bits = results.bools().filter(|_| results.nulls().is_none())?;
    (bits.has_true() != bits.has_false()).then(|| bits.has_true())
}

/// `IS DISTINCT FROM`, or its opposite.
pub(super) fn distinct(is_distinct: bool, left: &Column, right: &Column) -> Option<Column> {
    let mut same = slots(Test::Equal, left, right)?;
    if let Some(valid) = both_valid(left, right) {
        same &= valid.inner();
    }
    if let (Some(left), Some(right)) = (left.nulls(), right.nulls()) {
        same |= &!&(left.inner() | right.inner());
    }
    Some(Column::from_bools(if is_distinct { !&same } else { same }, None))
}

pub(super) fn is_null(column: &Column) -> Column {
    match column.nulls() {
        Some(nulls) => Column::from_bools(simd::not(nulls.inner()), None),
        None => Column::constant(false.into(), column.rows()),
    }
}

pub(super) fn null_if(column: &Column, unwanted: &Column, data_type: &DataType) -> Option<Column> {
    let equal = order(Operator::Eq, column, unwanted).filter(|_| column.data_type() == data_type)?;
    let nulls = NullBuffer::union(column.nulls(), Some(&NullBuffer::new(!&equal.true_rows())));
    Some(Column::new(data_type.clone(), column.values().clone(), nulls))
}

pub(super) fn in_list(column: &Column, list: &[ScalarValue]) -> Option<Column> {
    if list.is_empty() || list.iter().any(|item| item.is_null() || item.data_type() != *column.data_type()) {
        return None;
    }
    let found = match column.values() {
        Values::Int(ints) if list.len() * ints.width() as usize > 500 => {
            let mut wanted = list.iter().map(constant_int).collect::<Option<Vec<_>>>()?;
            wanted.sort_unstable();
            let is_wanted = |value: i64| wanted.binary_search(&value).is_ok();
            with_ints!(ints, |slots| BooleanBuffer::collect_bool(slots.len(), |row| is_wanted(slots[row].wide())))
        }
        Values::Text(text) if list.len() > 16 => {
            let wanted = list.iter().map(|item| item.try_as_str()?).collect::<Option<hashbrown::HashSet<_>>>()?;
            BooleanBuffer::collect_bool(column.rows(), |row| wanted.contains(text.value(row)))
        }
        _ => list.iter().try_fold(BooleanBuffer::new_unset(column.rows()), |found, item| {
            Some(&found | &slots(Test::Equal, column, &Column::constant(item.clone(), column.rows()))?)
        })?,
    };
    Some(Column::from_bools(found, column.nulls().cloned()))
}

/// `LIKE` a constant, or its opposite.
pub(super) fn like(is_wanted: bool, column: &Column, pattern: &Column) -> Option<Column> {
    (pattern.as_constant().is_some() && crate::plain::is_short_search(column, pattern)).then_some(())?;
    let pattern = StringViewArray::new_scalar(pattern.as_constant()?.try_as_str()??);
    let matches = comparison::like(&column.text()?, &pattern).ok()?.into_parts().0;
    Some(Column::from_bools(if is_wanted { matches } else { !&matches }, column.nulls().cloned()))
}

/// The test of each pair of slots, whether or not they are NULL.
fn slots(test: Test, left: &Column, right: &Column) -> Option<BooleanBuffer> {
    let rows = left.rows();
    let most_text = TEXT_FACTOR * most_bytes(rows);
    match (left.data_type(), test) {
        (data_type, _) if data_type != right.data_type() => None,
        (DataType::Boolean, Test::Equal) => Some(!&(left.bools()? ^ right.bools()?)),
        (DataType::Boolean, Test::Greater) => Some(left.bools()? & &right.bools()?.not()),
        // NaN is the greatest, and equals itself.
        (DataType::Float64, Test::Equal) => {
            Some(simd::zip_bits(left.float_side()?, right.float_side()?, rows, |x, y| {
                (x == y) | x.is_nan() & y.is_nan()
            }))
        }
        (DataType::Float64, Test::Greater) => {
            Some(simd::zip_bits(left.float_side()?, right.float_side()?, rows, |x, y| {
                (x > y) | x.is_nan() & !y.is_nan()
            }))
        }
        (DataType::Utf8, _) if [left, right].iter().all(|side| side.has_more_text_than(most_text)) => None,
        (DataType::Utf8, _) => texts(test, left, right),
        _ => Some(ints(test, IntOperand::new(left)?, IntOperand::new(right)?, rows)),
    }
}

fn ints(test: Test, x: IntOperand, y: IntOperand, rows: usize) -> BooleanBuffer {
    match test {
        Test::Greater if x.min > y.max => BooleanBuffer::new_set(rows),
        Test::Greater if x.max <= y.min => BooleanBuffer::new_unset(rows),
        Test::Equal if x.max < y.min || x.min > y.max => BooleanBuffer::new_unset(rows),
        _ => with_width!(x.width().max(y.width()), |T| {
            let (x, y) = (x.cast::<T>(), y.cast::<T>());
            match test {
                Test::Equal => simd::zip_bits(x.side(), y.side(), rows, |a, b| a == b),
                Test::Greater => simd::zip_bits(x.side(), y.side(), rows, |a, b| a > b),
            }
        }),
    }
}

fn texts(test: Test, left: &Column, right: &Column) -> Option<BooleanBuffer> {
    let datum = |column: &Column| -> Option<Box<dyn Datum>> {
        Some(match column.as_constant() {
            Some(value) => Box::new(StringViewArray::new_scalar(value.try_as_str()?.unwrap_or_default())),
            None => Box::new(column.text()?),
        })
    };
    let compare = if test == Test::Equal { cmp::eq } else { cmp::gt };
    let bits = compare(&*datum(left)?, &*datum(right)?).ok()?.into_parts().0;
    // Two constants give one bit.
    (bits.len() == left.rows()).then_some(bits)
}
