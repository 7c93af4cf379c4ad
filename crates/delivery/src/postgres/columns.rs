//! What PostgreSQL's types become when a table is read, and its values in their binary form.

use std::{error::Error, sync::Arc};

use arrow::{
    array::{
        ArrayRef, BinaryArray, BooleanArray, Float32Array, Float64Array, Int16Array, Int32Array, Int64Array, ListArray,
        StringArray,
    },
    buffer::OffsetBuffer,
    compute::{CastOptions, cast, cast_with_options},
    datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit::Microsecond},
};
use baton_types::TextUse;
use tokio_postgres::types::{FromSql, Type};

/// From 1970 to 2000, where PostgreSQL begins to count.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROSECONDS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// A value of any type.
#[derive(Clone, Copy)]
pub struct Raw<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Raw<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Self> {
        Ok(Self(raw))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// A plan's type for the one with this `name`, and the type in which its values are asked for. A number has these
/// `digits`, in all and after the point.
pub fn read_as(name: &str, digits: (i32, i32)) -> Option<(DataType, &str)> {
    let data_type = match name {
        "bool" => DataType::Boolean,
        "int2" => DataType::Int16,
        "int4" => DataType::Int32,
        "int8" => DataType::Int64,
        "float4" => DataType::Float32,
        "float8" => DataType::Float64,
        "bytea" => DataType::Binary,
        "date" => DataType::Date32,
        "time" => DataType::Time64(Microsecond),
        "timestamp" => DataType::Timestamp(Microsecond, None),
        "timestamptz" => DataType::Timestamp(Microsecond, Some("UTC".into())),
        "numeric" => {
            let (most, scale) = (i32::from(DECIMAL128_MAX_PRECISION), digits.1.max(0));
            let precision = (digits.0 - digits.1.min(0)).max(scale).min(most);
            return (scale <= most).then_some((DataType::Decimal128(precision as u8, scale as i8), "text"));
        }
        "text" | "varchar" | "bpchar" | "char" | "name" | "citext" | "anyenum" | "uuid" | "json" | "jsonb" | "xml"
        | "inet" | "cidr" | "macaddr" | "tsvector" => return Some((DataType::Utf8, "text")),
        _ => return None,
    };
    Some((data_type, name))
}

/// The first use for which the texts of the type with this `name` do not answer as PostgreSQL does.
pub fn unlike_text(name: &str) -> Option<TextUse> {
    match name {
        "anyenum" | "tsvector" => Some(TextUse::Order),
        "jsonb" => Some(TextUse::Equality),
        "citext" => Some(TextUse::Search),
        _ => None,
    }
}

/// The `values` are of the type that [`read_as`] asks for. An error may quote one.
pub fn array(values: &[Option<Raw>], data_type: &DataType) -> Result<ArrayRef> {
    Ok(match data_type {
        DataType::Boolean => Arc::new(BooleanArray::from(each::<bool>(values, Some)?)),
        DataType::Int16 => Arc::new(Int16Array::from(each::<i16>(values, Some)?)),
        DataType::Int32 => Arc::new(Int32Array::from(each::<i32>(values, Some)?)),
        DataType::Int64 => Arc::new(Int64Array::from(each::<i64>(values, Some)?)),
        DataType::Float32 => Arc::new(Float32Array::from(each::<f32>(values, Some)?)),
        DataType::Float64 => Arc::new(Float64Array::from(each::<f64>(values, Some)?)),
        DataType::Binary => Arc::new(BinaryArray::from(each::<&[u8]>(values, Some)?)),
        DataType::Date32 => {
            let since_1970 = |days: i32| days.checked_add(EPOCH_DAYS).filter(|_| days != i32::MIN);
            cast(&Int32Array::from(each(values, since_1970)?), data_type)?
        }
        DataType::Time64(_) => {
            let before_midnight = |ticks: i64| (ticks < 86_400_000_000).then_some(ticks);
            cast(&Int64Array::from(each(values, before_midnight)?), data_type)?
        }
        DataType::Timestamp(..) => {
            let since_1970 = |ticks: i64| ticks.checked_add(EPOCH_MICROSECONDS).filter(|_| ticks != i64::MIN);
            cast(&Int64Array::from(each(values, since_1970)?), data_type)?
        }
        DataType::List(item) => {
            let lists = each::<Vec<Option<Raw>>>(values, Some)?;
            let items = array(&Vec::from_iter(lists.iter().flatten().flatten().copied()), item.data_type())?;
            let offsets = OffsetBuffer::from_lengths(lists.iter().map(|list| list.as_ref().map_or(0, Vec::len)));
            Arc::new(ListArray::try_new(
                item.clone(),
                offsets,
                items,
                Some(lists.iter().map(Option::is_some).collect()),
            )?)
        }
        _ => {
            let exactly = CastOptions { safe: false, ..CastOptions::default() };
            cast_with_options(&StringArray::from(each::<&str>(values, Some)?), data_type, &exactly)?
        }
    })
}

fn each<'a, T: FromSql<'a>>(values: &[Option<Raw<'a>>], convert: impl Fn(T) -> Option<T>) -> Result<Vec<Option<T>>> {
    // Only the parser of arrays looks at the type.
    let parse = |Raw(raw)| Ok(convert(T::from_sql(&Type::TEXT_ARRAY, raw)?).ok_or("it is out of range")?);
    values.iter().map(|value| value.map(parse).transpose()).collect()
}
