//! What is known of one column's values throughout a box of states.

use arrow::{buffer::NullBuffer, datatypes::DataType};
use datafusion_expr::Operator;

use super::Mask;
use crate::{
    Column, Ints, Selection, Values, fast, is_stored_as_ints,
    plain::{Call, Function},
    simd::{self, Side},
};

/// For each row, what its value can be in any state of a box.
///
/// - A row that is not in `varies` has exactly the value in `low`, bit for bit, and `high` has the same.
/// - Of a row in `unknown` nothing is known, not even whether it is NULL. It is in `varies` too.
/// - Any other row is NULL in all states if `low` and `high` are, and else in none. Its value is between the two, where
///   false is less than true. If either is a float that is not finite, it may be any float. That is checked only where
///   it matters, as sums and products pass such ends on.
///
/// Only a type that [is ordered](Self::is_ordered) has rows of the third kind.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub(crate) low: Column,
    pub(crate) high: Column,
    pub(super) varies: Mask,
    pub(crate) unknown: Mask,
    /// The rows for which computing it may fail. None of the above holds for them.
    pub(super) fails: Mask,
}

impl Bounds {
    /// Whether values of this type can be held between two ends.
    pub fn is_ordered(data_type: &DataType) -> bool {
        is_stored_as_ints(data_type)
            || matches!(data_type, DataType::Float64 | DataType::Boolean | DataType::Decimal128(..))
    }

    /// Values that are the same in all states.
    pub fn exact(values: Column) -> Self {
        Self { low: values.clone(), high: values, varies: Mask::None, unknown: Mask::None, fails: Mask::None }
    }

    /// Values between two ends, which are NULL in the same rows. Those of the `unknown` rows may be anything.
    pub fn between(low: Column, high: Column, unknown: Mask) -> Self {
        assert!(Self::is_ordered(low.data_type()), "only an ordered type has intervals");
        Self { low, high, varies: Mask::All, unknown, fails: Mask::None }
    }

    pub(super) fn anything(data_type: &DataType, rows: usize, fails: Mask) -> Self {
        Self { varies: Mask::All, unknown: Mask::All, fails, ..Self::exact(Column::null(data_type, rows)) }
    }

    /// The value of each row that is not among [`Self::varying_rows`].
    pub fn values(&self) -> &Column {
        &self.low
    }

    /// The low end and the high end of each row, and the rows for which they say nothing.
    pub fn ends(&self) -> (Column, Column, Mask) {
        let Self { low, high, unknown, .. } = self.finite();
        (low, high, unknown)
    }

    /// The rows whose value may not be the same in all states.
    pub fn varying_rows(&self) -> Mask {
        if self.varies.is_empty() || self.unknown.is_full() || !Self::is_ordered(self.data_type()) {
            return self.varies.clone();
        }
        let differs = match (self.low.floats(), self.high.floats()) {
            (Some(low), Some(high)) => {
                // An interval does not tell the two zeros apart.
                let differ = |low: f64, high: f64| (low != high) | (low == 0.0) | !low.is_finite();
                Mask::new(simd::zip_bits(Side::Slots(low), Side::Slots(high), low.len(), differ))
                    .and(&Mask::valid_in(&self.low))
            }
            _ => compare(Operator::NotEq, &self.low, &self.high).map_or(Mask::All, |differs| Mask::true_in(&differs)),
        };
        self.varies.and(&differs).or(&self.unknown)
    }

    /// Of a condition: the rows of which it is true in all states.
    pub fn surely_true(&self) -> Mask {
        Mask::true_in(&self.low).without(&self.unknown)
    }

    /// Of a condition: the rows of which it may be true in some state.
    pub fn maybe_true(&self) -> Mask {
        Mask::true_in(&self.high).or(&self.unknown)
    }

    pub(super) fn surely_false(&self) -> Mask {
        Mask::valid_in(&self.high).without(&self.maybe_true())
    }

    pub(super) fn surely_null(&self) -> Mask {
        Mask::valid_in(&self.low).or(&self.unknown).complement()
    }

    pub(super) fn is_exact(&self) -> bool {
        self.varies.is_empty()
    }

    pub(super) fn data_type(&self) -> &DataType {
        self.low.data_type()
    }

    pub(super) fn rows(&self) -> usize {
        self.low.rows()
    }

    /// The same, where these rows are unknown too.
    pub(super) fn forgetting(&self, rows: &Mask) -> Self {
        Self { varies: self.varies.or(rows), unknown: self.unknown.or(rows), ..self.clone() }
    }

    /// The same, where every row with an end that is not finite is among the unknown ones.
    pub(super) fn finite(&self) -> Self {
        if self.data_type() != &DataType::Float64 {
            return self.clone();
        }
        let (low, high) = (float_side(&self.low), float_side(&self.high));
        let outside = match (low, high) {
            (Side::Constant(low), Side::Constant(high)) => Mask::uniform(!(low.is_finite() && high.is_finite())),
            _ => Mask::new(simd::zip_bits(low, high, self.rows(), |low, high| !(low.is_finite() & high.is_finite()))),
        };
        self.forgetting(&outside.and(&Mask::valid_in(&self.low)))
    }

    /// [`Self::finite`], with NULL for the ends of the unknown rows, so that no kernel fails for what they hold.
    pub(super) fn cleared(&self) -> Self {
        let finite = self.finite();
        Self { low: nulled(&finite.low, &finite.unknown), high: nulled(&finite.high, &finite.unknown), ..finite }
    }

    /// Whether all rows are alike, as those of a value that reads nothing but the state are.
    pub(super) fn is_uniform(&self) -> bool {
        [&self.low, &self.high].iter().all(|end| end.as_constant().is_some())
            && [&self.varies, &self.unknown, &self.fails].iter().all(|mask| !matches!(mask, Mask::Some(_)))
    }

    /// The first row of bounds that are uniform or have one row, so many times.
    pub(super) fn repeated(&self, rows: usize) -> Self {
        Self { low: self.low.repeat(0, rows), high: self.high.repeat(0, rows), ..self.clone() }
    }
}

/// A column of floats, as a loop reads it.
pub(super) fn float_side(column: &Column) -> Side<'_, f64> {
    match column.as_constant() {
        Some(datafusion_common::ScalarValue::Float64(value)) => Side::Constant(value.unwrap_or_default()),
        _ => Side::Slots(column.floats().expect("it is a column of floats")),
    }
}

/// The column, with NULL in these rows.
pub(super) fn nulled(column: &Column, rows: &Mask) -> Column {
    let valid = match rows {
        Mask::None => return column.clone(),
        Mask::All => return Column::null(column.data_type(), column.rows()),
        Mask::Some(bits) => NullBuffer::new(simd::not(bits)),
    };
    match column.values() {
        Values::Arrow(_) => {
            column.take(&Selection::from_ints(Ints::new(Vec::from_iter(0..column.rows() as i32)), Some(valid)))
        }
        values => {
            Column::new(column.data_type().clone(), values.clone(), NullBuffer::union(column.nulls(), Some(&valid)))
        }
    }
}

/// What an evaluator gives for a call, unless that is an error.
pub(super) fn apply(call: &Call, arguments: &[Column]) -> Option<Column> {
    let rows = arguments.first()?.rows();
    fast::apply(call, arguments, rows, false).or_else(|| call.apply(arguments, rows).ok())
}

/// `left operator right`, of this type.
pub(super) fn binary(operator: Operator, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let call = Call { function: &Function::Binary(operator), is_literal: &[false; 2], data_type };
    apply(&call, &[left.clone(), right.clone()])
}

pub(super) fn compare(operator: Operator, left: &Column, right: &Column) -> Option<Column> {
    binary(operator, left, right, &DataType::Boolean)
}

/// The rows that are in the mask that `of` gives for any of `values`.
pub(super) fn any(values: &[Bounds], of: impl Fn(&Bounds) -> Mask) -> Mask {
    values.iter().fold(Mask::None, |all, value| if all.is_full() { all } else { all.or(&of(value)) })
}
