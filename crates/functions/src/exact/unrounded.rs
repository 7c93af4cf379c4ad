//! Exact sums of floats as the values of a column, so that one operator can continue the sum of another.

use std::{borrow::Borrow, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, Float64Array, StructArray},
    buffer::ScalarBuffer,
    datatypes::{DataType, Field, Fields, Float64Type},
};
use baton_columns::Column;

use super::FloatSum;
use crate::Result;

/// The type of a sum of floats that has not been rounded. Such a value is never NULL. Only `sum` gives it, when a plan
/// asks for this type, and only a window's `sum` and [`crate::Earlier`] can read it.
pub fn unrounded_sum_type() -> DataType {
    DataType::Struct(fields())
}

fn fields() -> Fields {
    let fields = [("sum_high", DataType::Float64), ("sum_low", DataType::Float64), ("sum_rest", DataType::Binary)];
    fields.into_iter().map(|(name, data_type)| Field::new(name, data_type, true)).collect()
}

/// A column of that type, to be read.
pub(crate) struct UnroundedSums {
    terms: [ScalarBuffer<f64>; 2],
    rests: BinaryArray,
}

impl UnroundedSums {
    pub fn column(sums: &[impl Borrow<FloatSum>]) -> Column {
        let sums = || sums.iter().map(Borrow::borrow);
        let terms = |at: usize| Arc::new(Float64Array::from_iter_values(sums().map(|sum| sum.terms()[at])));
        let parts: Vec<ArrayRef> =
            vec![terms(0), terms(1), Arc::new(BinaryArray::from_iter(sums().map(FloatSum::rest)))];
        Column::from_arrow(&(Arc::new(StructArray::new(fields(), parts, None)) as ArrayRef))
    }

    pub fn new(column: &Column) -> Result<Self> {
        let array = column.to_arrow()?;
        let parts = array.as_struct().columns();
        let terms = [0, 1].map(|at| parts[at].as_primitive::<Float64Type>().values().clone());
        Ok(Self { terms, rests: parts[2].as_binary().clone() })
    }

    /// Adds the one in `row` to `sum`.
    pub fn add_to(&self, sum: &mut FloatSum, row: usize) {
        self.terms.iter().for_each(|terms| sum.add(terms[row]));
        if self.rests.is_valid(row) {
            sum.add_rest(self.rests.value(row));
        }
    }
}
