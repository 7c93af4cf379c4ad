//! The types of CSV columns, and how text becomes a value of each.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayRef, BooleanBuilder, Date32Builder, Float64Builder, Int64Builder, StringViewBuilder,
        TimestampMicrosecondBuilder,
    },
    compute::kernels::cast_utils::Parser,
    datatypes::{DataType, Date32Type, TimeUnit, TimestampMicrosecondType},
};

/// The types that every value of a column so far fits. As an intersection of sets, it does not depend on the order of
/// the values, or on how they were grouped.
#[derive(Clone, Copy)]
pub(super) struct Candidates(u8);

const BOOLEAN: u8 = 1;
const INTEGER: u8 = 2;
const FLOAT: u8 = 4;
const DATE: u8 = 8;
const TIMESTAMP: u8 = 16;

impl Candidates {
    /// Before the first value.
    pub const ANY: Self = Self(u8::MAX);

    pub fn observe(&mut self, field: &str) {
        if self.0 != 0 && !field.is_empty() {
            self.0 &= fitting(field.trim_ascii());
        }
    }

    pub fn intersect(&mut self, other: Self) {
        self.0 &= other.0;
    }

    /// The narrowest.
    pub fn data_type(self) -> DataType {
        match self.0 {
            u8::MAX => DataType::Null,
            set if set & BOOLEAN != 0 => DataType::Boolean,
            set if set & INTEGER != 0 => DataType::Int64,
            set if set & FLOAT != 0 => DataType::Float64,
            set if set & DATE != 0 => DataType::Date32,
            set if set & TIMESTAMP != 0 => DataType::Timestamp(TimeUnit::Microsecond, None),
            _ => DataType::Utf8,
        }
    }
}

fn fitting(text: &str) -> u8 {
    // A postcode such as 01234 would lose its zero as a number.
    let is_number = !matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..] | [b'+', ..]);
    if is_number && text.parse::<i64>().is_ok() {
        INTEGER | FLOAT
    } else if is_number && text.parse::<f64>().is_ok() {
        FLOAT
    } else if boolean(text).is_some() {
        BOOLEAN
    } else {
        date(text).map_or(0, |_| DATE) | timestamp(text).map_or(0, |_| TIMESTAMP)
    }
}

fn boolean(text: &str) -> Option<bool> {
    [("true", true), ("false", false)].into_iter().find(|(word, _)| text.eq_ignore_ascii_case(word)).map(|pair| pair.1)
}

fn date(text: &str) -> Option<i32> {
    matches!(text.as_bytes(), [_, _, _, _, b'-', _, _, b'-', _, _]).then(|| Date32Type::parse(text))?
}

fn timestamp(text: &str) -> Option<i64> {
    TimestampMicrosecondType::parse(text)
}

/// A column being filled.
pub(super) enum Builder {
    Boolean(BooleanBuilder),
    Integer(Int64Builder),
    Float(Float64Builder),
    Date(Date32Builder),
    Timestamp(TimestampMicrosecondBuilder),
    /// Also for the types that only a stream which began with Parquet files has. They are cast afterwards.
    Text(StringViewBuilder),
}

impl Builder {
    pub fn new(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Boolean(Default::default()),
            DataType::Int64 => Self::Integer(Default::default()),
            DataType::Float64 => Self::Float(Default::default()),
            DataType::Date32 => Self::Date(Default::default()),
            DataType::Timestamp(TimeUnit::Microsecond, None) => Self::Timestamp(Default::default()),
            _ => Self::Text(Default::default()),
        }
    }

    /// Adds a value, or gives `None` if the field does not hold one of this type.
    pub fn push(&mut self, field: &str) -> Option<()> {
        fn value<T>(field: &str, parse: impl Fn(&str) -> Option<T>) -> Option<Option<T>> {
            if field.is_empty() { Some(None) } else { parse(field.trim_ascii()).map(Some) }
        }
        match self {
            Self::Boolean(builder) => builder.append_option(value(field, boolean)?),
            Self::Integer(builder) => builder.append_option(value(field, |text| text.parse().ok())?),
            Self::Float(builder) => builder.append_option(value(field, |text| text.parse().ok())?),
            Self::Date(builder) => builder.append_option(value(field, date)?),
            Self::Timestamp(builder) => builder.append_option(value(field, timestamp)?),
            Self::Text(builder) => builder.append_option(Some(field).filter(|text| !text.is_empty())),
        }
        Some(())
    }

    pub fn finish(self) -> ArrayRef {
        match self {
            Self::Boolean(mut builder) => Arc::new(builder.finish()),
            Self::Integer(mut builder) => Arc::new(builder.finish()),
            Self::Float(mut builder) => Arc::new(builder.finish()),
            Self::Date(mut builder) => Arc::new(builder.finish()),
            Self::Timestamp(mut builder) => Arc::new(builder.finish()),
            Self::Text(mut builder) => Arc::new(builder.finish()),
        }
    }
}
