//! The types of CSV columns, and how text becomes a value of each.
//!
//! Each type has one function that reads a text exactly, or not at all. The survey and the decoder both go by it, so a
//! stream's later batch, which has no survey, is held to the same standard as the first.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{
        ArrayRef, BooleanBuilder, Date32Builder, Decimal128Builder, Float32Builder, Float64Builder, Int64Builder,
        StringViewBuilder, TimestampMicrosecondBuilder, TimestampNanosecondBuilder, timezone::Tz,
    },
    compute::kernels::cast_utils::{Parser, string_to_datetime},
    datatypes::{DataType, Date32Type, TimeUnit},
};

use super::narrow;

/// The types that every value of a column so far fits. As an intersection of sets, it does not depend on the order of
/// the values, or on how they were grouped.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Candidates(u16);

const BOOLEAN: u16 = 1;
const INTEGER: u16 = 1 << 1;
const DECIMAL: u16 = 1 << 2;
const FLOAT: u16 = 1 << 4;
const NUMBERS: u16 = INTEGER | DECIMAL | FLOAT;
const DATE: u16 = 1 << 5;
/// A timestamp fits one or both of these units, and it either has an offset from UTC or has none.
const MICROSECONDS: u16 = 1 << 6;
const NANOSECONDS: u16 = 1 << 7;
const WITH_OFFSET: u16 = 1 << 8;
const WITHOUT_OFFSET: u16 = 1 << 9;

const DECIMAL_DIGITS: u8 = 38;

/// Before the first value.
impl Default for Candidates {
    fn default() -> Self {
        Self(u16::MAX)
    }
}

impl Candidates {
    pub const NONE: Self = Self(0);

    /// Those of one value in its plain form.
    pub fn of(text: &str) -> Self {
        Self(fitting(text))
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn has_number(self) -> bool {
        self.0 & NUMBERS != 0
    }

    pub fn has_time(self) -> bool {
        self.0 & (WITH_OFFSET | WITHOUT_OFFSET) != 0
    }

    pub fn without_numbers(self) -> Self {
        Self(self.0 & !NUMBERS)
    }

    pub fn without_times(self) -> Self {
        Self(self.0 & NUMBERS)
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersect(&mut self, other: Self) {
        self.0 &= other.0;
    }

    /// The narrowest.
    pub fn data_type(self) -> DataType {
        match self.0 {
            u16::MAX => DataType::Null,
            set if set & BOOLEAN != 0 => DataType::Boolean,
            // Only a `date_format` such as `%Y%m%d` makes a number fit it.
            set if set & DATE != 0 => DataType::Date32,
            set if set & INTEGER != 0 => DataType::Int64,
            set if set & DECIMAL != 0 => DataType::Decimal128(DECIMAL_DIGITS, 0),
            set if set & FLOAT != 0 => DataType::Float64,
            set if set & (MICROSECONDS | NANOSECONDS) != 0 && set & (WITH_OFFSET | WITHOUT_OFFSET) != 0 => {
                let unit = if set & MICROSECONDS != 0 { TimeUnit::Microsecond } else { TimeUnit::Nanosecond };
                DataType::Timestamp(unit, (set & WITH_OFFSET != 0).then(|| "UTC".into()))
            }
            _ => DataType::Utf8,
        }
    }
}

fn fitting(text: &str) -> u16 {
    if integer(text).is_some() {
        INTEGER | DECIMAL | float(text).map_or(0, |_| FLOAT)
    } else if magnitude(text).is_some_and(|digits| digits.iter().all(u8::is_ascii_digit)) {
        // One that is too long for a decimal is an id, and as `DOUBLE`s two ids could become one.
        decimal(text).map_or(0, |_| DECIMAL | float(text).map_or(0, |_| FLOAT))
    } else if float(text).is_some() {
        FLOAT
    } else if boolean(text).is_some() {
        BOOLEAN
    } else if let Some(timestamp) = Timestamp::parse(text) {
        let units =
            timestamp.microseconds.map_or(0, |_| MICROSECONDS) | timestamp.nanoseconds.map_or(0, |_| NANOSECONDS);
        date(text).map_or(0, |_| DATE) | units | if timestamp.has_offset { WITH_OFFSET } else { WITHOUT_OFFSET }
    } else {
        0
    }
}

/// The text without its minus sign, if it begins as a number may. A postcode such as 01234 would lose its zero.
pub(super) fn magnitude(text: &str) -> Option<&[u8]> {
    let unsigned = text.strip_prefix('-').unwrap_or(text).as_bytes();
    (!matches!(unsigned, [b'0', b'0'..=b'9', ..] | [b'+', ..] | [])).then_some(unsigned)
}

fn integer(text: &str) -> Option<i64> {
    magnitude(text).and(text.parse().ok())
}

pub(super) fn decimal(text: &str) -> Option<i128> {
    magnitude(text)?;
    text.parse().ok().filter(|number: &i128| number.unsigned_abs() < 10_u128.pow(DECIMAL_DIGITS.into()))
}

/// A code such as 12E345 is not a way to write infinity, nor is 12E-345 a way to write zero. A long whole number, also
/// one that ends in `.00`, must be one that a double holds, or the way in which a double is written, or else two ids
/// could become one.
pub(super) fn float(text: &str) -> Option<f64> {
    let mut mantissa = magnitude(text)?.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let number: f64 = text.parse().ok()?;
    let is_lost = (number == 0.0 || number.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9'));
    let whole = text.trim_end_matches('0').strip_suffix('.').unwrap_or(text);
    let is_long = whole.len() > f64::DIGITS as usize && magnitude(whole)?.iter().all(u8::is_ascii_digit);
    let is_rounded = is_long && format!("{number:.0}") != whole && number.to_string() != whole;
    (!is_lost && !is_rounded).then_some(number)
}

fn boolean(text: &str) -> Option<bool> {
    let words = [("true", true), ("false", false), ("t", true), ("f", false)];
    words.into_iter().find(|(word, _)| text.eq_ignore_ascii_case(word)).map(|pair| pair.1)
}

fn date(text: &str) -> Option<i32> {
    matches!(text.as_bytes(), [_, _, _, _, b'-', _, _, b'-', _, _]).then(|| Date32Type::parse(text))?
}

/// A timestamp in each unit that holds it exactly.
pub(super) struct Timestamp {
    pub microseconds: Option<i64>,
    nanoseconds: Option<i64>,
    has_offset: bool,
}

impl Timestamp {
    fn parse(text: &str) -> Option<Self> {
        static UTC: LazyLock<Tz> = LazyLock::new(|| "+00:00".parse().expect("it is an offset"));
        let fixed = baton_types::with_fixed_offset(text, std::iter::empty());
        let instant = string_to_datetime(&*UTC, fixed.as_deref().unwrap_or(text)).ok()?;
        let time = text.get("2024-01-01T".len()..).unwrap_or_default();
        // Arrow drops what is finer than a nanosecond, and takes a leap second for the second after it.
        let fraction = time.split_once('.').map_or("", |(_, fraction)| fraction);
        let is_too_fine = fraction.bytes().take_while(u8::is_ascii_digit).skip(9).any(|digit| digit != b'0');
        if is_too_fine || instant.timestamp_subsec_nanos() >= 1_000_000_000 {
            return None;
        }
        Some(Self {
            microseconds: (instant.timestamp_subsec_nanos() % 1000 == 0).then(|| instant.timestamp_micros()),
            nanoseconds: instant.timestamp_nanos_opt(),
            has_offset: !time.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.')),
        })
    }

    /// A local time and an instant are different things, so neither fits a column of the other.
    pub fn parse_for(text: &str, is_zoned: bool) -> Option<Self> {
        Self::parse(text).filter(|timestamp| timestamp.has_offset == is_zoned)
    }
}

/// A column being filled.
pub(super) enum Builder {
    Boolean(BooleanBuilder),
    Integer(Int64Builder),
    Decimal(Decimal128Builder),
    Float(Float64Builder),
    Date(Date32Builder),
    Microseconds {
        builder: TimestampMicrosecondBuilder,
        is_zoned: bool,
    },
    Nanoseconds {
        builder: TimestampNanosecondBuilder,
        is_zoned: bool,
    },
    Text(StringViewBuilder),
    ShortFloat(Float32Builder),
    /// Any other type. See [`narrow::units`].
    Other {
        data_type: DataType,
        units: Vec<Option<i128>>,
    },
}

impl Builder {
    pub fn new(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Boolean(Default::default()),
            DataType::Int64 => Self::Integer(Default::default()),
            DataType::Float64 => Self::Float(Default::default()),
            DataType::Date32 => Self::Date(Default::default()),
            DataType::Decimal128(DECIMAL_DIGITS, 0) => {
                Self::Decimal(Decimal128Builder::new().with_data_type(data_type.clone()))
            }
            DataType::Timestamp(TimeUnit::Microsecond, zone) => Self::Microseconds {
                builder: TimestampMicrosecondBuilder::new().with_timezone_opt(zone.clone()),
                is_zoned: zone.is_some(),
            },
            DataType::Timestamp(TimeUnit::Nanosecond, zone) => Self::Nanoseconds {
                builder: TimestampNanosecondBuilder::new().with_timezone_opt(zone.clone()),
                is_zoned: zone.is_some(),
            },
            DataType::Utf8 => Self::Text(Default::default()),
            DataType::Float32 => Self::ShortFloat(Default::default()),
            _ => Self::Other { data_type: data_type.clone(), units: Vec::new() },
        }
    }

    /// Adds a value in its plain form, or gives `None` if the field does not hold one of this type.
    pub fn push(&mut self, field: &str) -> Option<()> {
        fn value<T>(field: &str, parse: impl Fn(&str) -> Option<T>) -> Option<Option<T>> {
            if field.is_empty() { Some(None) } else { parse(field).map(Some) }
        }
        match self {
            Self::Boolean(builder) => builder.append_option(value(field, boolean)?),
            Self::Integer(builder) => builder.append_option(value(field, integer)?),
            Self::Decimal(builder) => builder.append_option(value(field, decimal)?),
            Self::Float(builder) => builder.append_option(value(field, float)?),
            Self::Date(builder) => builder.append_option(value(field, date)?),
            Self::Microseconds { builder, is_zoned } => {
                builder.append_option(value(field, |text| Timestamp::parse_for(text, *is_zoned)?.microseconds)?);
            }
            Self::Nanoseconds { builder, is_zoned } => {
                builder.append_option(value(field, |text| Timestamp::parse_for(text, *is_zoned)?.nanoseconds)?);
            }
            Self::Text(builder) => builder.append_option(Some(field).filter(|text| !text.is_empty())),
            Self::ShortFloat(builder) => builder.append_option(value(field, narrow::short_float)?),
            Self::Other { data_type, units } => units.push(value(field, |text| narrow::units(text, data_type))?),
        }
        Some(())
    }

    pub fn finish(self) -> ArrayRef {
        match self {
            Self::Boolean(mut builder) => Arc::new(builder.finish()),
            Self::Integer(mut builder) => Arc::new(builder.finish()),
            Self::Float(mut builder) => Arc::new(builder.finish()),
            Self::Date(mut builder) => Arc::new(builder.finish()),
            Self::Decimal(mut builder) => Arc::new(builder.finish()),
            Self::Microseconds { mut builder, .. } => Arc::new(builder.finish()),
            Self::Nanoseconds { mut builder, .. } => Arc::new(builder.finish()),
            Self::Text(mut builder) => Arc::new(builder.finish()),
            Self::ShortFloat(mut builder) => Arc::new(builder.finish()),
            Self::Other { data_type, units } => narrow::array(units, &data_type),
        }
    }
}
