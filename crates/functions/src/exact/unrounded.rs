//! Exact sums of floats as the values of a column, so that one operator can continue the sum of another.
//!
//! A join repeats one such sum for every row of a range bucket, and the rows are then shuffled and sorted. Only a
//! column of text can be dictionary encoded, so each sum is stored as a text with one character for each byte. No other
//! file knows that. A struct took twice the processor time: see `journal/aggregate-functions.md`.

use std::{borrow::Borrow, sync::Arc};

use arrow::{
    array::{ArrayRef, StringArray, StringViewArray},
    datatypes::DataType,
};
use baton_columns::Column;

use super::FloatSum;

/// The type of a sum of floats that has not been rounded. Such a value is never NULL. Only `sum` gives it, when a plan
/// asks for this type, and only a window's `sum` and [`crate::Earlier`] can read it.
pub fn unrounded_sum_type() -> DataType {
    DataType::Utf8
}

/// A column of that type, to be read.
pub(crate) struct UnroundedSums(StringViewArray);

impl UnroundedSums {
    pub fn column(sums: &[impl Borrow<FloatSum>]) -> Column {
        let bytes = |sum: &FloatSum| postcard::to_stdvec(&(sum.terms(), sum.rest())).expect("it is written to memory");
        let texts = sums.iter().map(|sum| String::from_iter(bytes(sum.borrow()).into_iter().map(char::from)));
        Column::from_arrow(&(Arc::new(StringArray::from_iter_values(texts)) as ArrayRef))
    }

    pub fn new(column: &Column) -> Self {
        Self(column.text().expect("unrounded sums are stored as texts"))
    }

    /// Adds the one in `row` to `sum`.
    pub fn add_to(&self, sum: &mut FloatSum, row: usize) {
        let bytes = Vec::from_iter(self.0.value(row).chars().map(|byte| byte as u8));
        let (terms, rest): ([f64; 2], Option<&[u8]>) = postcard::from_bytes(&bytes).expect("it arrives as it was sent");
        terms.into_iter().for_each(|term| sum.add(term));
        rest.inspect(|rest| sum.add_rest(rest));
    }
}
