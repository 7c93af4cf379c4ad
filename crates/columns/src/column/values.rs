//! The ways in which a column can be stored.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, StringViewArray},
    buffer::{BooleanBuffer, ScalarBuffer},
};

use super::{Dictionary, Ints};

/// How a column's values are stored. Only [`Column::nulls`](super::Column::nulls) says which rows are NULL; their slots
/// hold anything.
#[derive(Clone, Debug)]
pub enum Values {
    /// Every type of which [`super::is_stored_as_ints`] is true. Also `UInt64`, and the units of a `Decimal128`,
    /// where all of them fit in an `i64`.
    Int(Ints),
    /// `Float64`. A NaN may have any bits: see [`crate::canonical_bits`].
    Float(ScalarBuffer<f64>),
    /// `Boolean`.
    Bool(BooleanBuffer),
    /// `Utf8`, as positions in a dictionary. The slot under a NULL is a position too.
    Dictionary(Ints, Arc<Dictionary>),
    /// `Utf8`, row by row. The array has no NULLs of its own.
    Text(StringViewArray),
    /// Any other type, as an array of exactly that type, with the column's NULLs.
    Arrow(ArrayRef),
}

impl Values {
    pub(super) fn len(&self) -> usize {
        match self {
            Self::Int(ints) | Self::Dictionary(ints, _) => ints.len(),
            Self::Float(floats) => floats.len(),
            Self::Bool(bools) => bools.len(),
            Self::Text(text) => text.len(),
            Self::Arrow(array) => array.len(),
        }
    }

    pub(super) fn slice(&self, offset: usize, rows: usize) -> Self {
        match self {
            Self::Int(ints) => Self::Int(ints.slice(offset, rows)),
            Self::Float(floats) => Self::Float(floats.slice(offset, rows)),
            Self::Bool(bools) => Self::Bool(bools.slice(offset, rows)),
            Self::Dictionary(codes, dictionary) => Self::Dictionary(codes.slice(offset, rows), dictionary.clone()),
            Self::Text(text) => Self::Text(text.slice(offset, rows)),
            Self::Arrow(array) => Self::Arrow(array.slice(offset, rows)),
        }
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Int(ints) => ints.bytes(),
            Self::Float(floats) => floats.inner().len(),
            Self::Bool(bools) => bools.len().div_ceil(8),
            Self::Dictionary(codes, dictionary) => codes.bytes() + text_bytes(dictionary.values()),
            Self::Text(text) => text_bytes(text),
            Self::Arrow(array) => {
                array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_buffer_memory_size())
            }
        }
    }
}

fn text_bytes(text: &StringViewArray) -> usize {
    let long = if text.data_buffers().is_empty() { 0 } else { text.total_buffer_bytes_used() };
    text.views().inner().len() + long
}
