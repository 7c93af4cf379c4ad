//! A set of the rows of a batch.

use arrow::buffer::BooleanBuffer;
use datafusion_common::ScalarValue;

use crate::{Column, simd};

/// Some rows of a batch. Most sets in a proof are empty or full, and those cost nothing.
#[derive(Clone, Debug)]
pub enum Mask {
    /// No row.
    None,
    /// Every row.
    All,
    /// Those whose bit is set. At least one is, and at least one is not.
    Some(BooleanBuffer),
}

impl Mask {
    /// The rows whose bit is set.
    pub fn new(bits: BooleanBuffer) -> Self {
        match bits.has_true() {
            false => Self::None,
            true if bits.has_false() => Self::Some(bits),
            true => Self::All,
        }
    }

    /// Every row, or none.
    pub fn uniform(is_all: bool) -> Self {
        if is_all { Self::All } else { Self::None }
    }

    /// The rows of which a condition is true.
    pub(super) fn true_in(condition: &Column) -> Self {
        match condition.as_constant() {
            Some(value) => Self::uniform(*value == ScalarValue::Boolean(Some(true))),
            None => Self::new(condition.true_rows()),
        }
    }

    /// The rows in which a column is not NULL.
    pub(super) fn valid_in(column: &Column) -> Self {
        match column.as_constant() {
            Some(value) => Self::uniform(!value.is_null()),
            None => column.nulls().map_or(Self::All, |nulls| Self::new(nulls.inner().clone())),
        }
    }

    /// Whether it has no row.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::None)
    }

    /// Whether it has every row.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::All)
    }

    /// How many rows it has, in a batch of `rows`.
    pub fn count(&self, rows: usize) -> usize {
        match self {
            Self::None => 0,
            Self::All => rows,
            Self::Some(bits) => simd::count_set(bits),
        }
    }

    /// A bit for each of `rows` rows.
    pub fn bits(&self, rows: usize) -> BooleanBuffer {
        match self {
            Self::None => BooleanBuffer::new_unset(rows),
            Self::All => BooleanBuffer::new_set(rows),
            Self::Some(bits) => bits.clone(),
        }
    }

    /// The rows that are in both.
    pub fn and(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::None, _) | (_, Self::None) => Self::None,
            (Self::All, rest) | (rest, Self::All) => rest.clone(),
            (Self::Some(own), Self::Some(other)) => Self::new(simd::and(own, other)),
        }
    }

    /// The rows that are in either.
    pub fn or(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::All, _) | (_, Self::All) => Self::All,
            (Self::None, rest) | (rest, Self::None) => rest.clone(),
            (Self::Some(own), Self::Some(other)) => Self::new(simd::or(own, other)),
        }
    }

    /// The other rows.
    pub fn complement(&self) -> Self {
        match self {
            Self::None => Self::All,
            Self::All => Self::None,
            Self::Some(bits) => Self::Some(simd::not(bits)),
        }
    }

    /// Its rows that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        if self.is_empty() { Self::None } else { self.and(&other.complement()) }
    }

    /// The rows that are in one and not in the other.
    pub(super) fn xor(&self, other: &Self) -> Self {
        self.without(other).or(&other.without(self))
    }
}
