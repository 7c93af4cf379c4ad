//! The type that a column has in each place. No `match` here has a catch-all arm.
#![deny(clippy::wildcard_enum_match_arm)]

use std::{convert::Infallible, fmt, sync::Arc};

use arrow::{
    array::timezone::Tz,
    datatypes::{DataType, DataType::*, Field, TimeUnit::*},
};

use crate::map_leaves;

/// Why a type is refused, as the words that follow "its column has".
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsupported(pub String);

impl fmt::Display for Unsupported {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// The type that a plan has for such values. It leaves out how they are laid out in memory, so there is one kind of
/// text, of bytes, of list and of map, and it allows NULL wherever Arrow does.
pub fn in_plan(data_type: &DataType) -> DataType {
    match data_type {
        Utf8 | Utf8View | LargeUtf8 => Utf8,
        Binary | BinaryView | LargeBinary => Binary,
        Dictionary(_, values) => in_plan(values),
        RunEndEncoded(_, values) => in_plan(values.data_type()),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            DataType::new_list(in_plan(item.data_type()), true)
        }
        Struct(fields) => {
            Struct(fields.iter().map(|field| Field::new(field.name(), in_plan(field.data_type()), true)).collect())
        }
        Map(entries, _) => {
            let Struct(pair) = entries.data_type() else { return data_type.clone() };
            let named = pair.iter().zip([("key", false), ("value", true)]);
            let pair = named.map(|(field, (name, nullable))| Field::new(name, in_plan(field.data_type()), nullable));
            Map(Arc::new(Field::new("entries", Struct(pair.collect()), false)), false)
        }
        Null | Boolean | FixedSizeBinary(_) | Union(..) => data_type.clone(),
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | UInt64 => data_type.clone(),
        Float16 | Float32 | Float64 => data_type.clone(),
        Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => data_type.clone(),
        Date32 | Date64 | Time32(_) | Time64(_) | Timestamp(..) | Duration(_) | Interval(_) => data_type.clone(),
    }
}

/// The type in which a plan's column is written to a Parquet file. Parquet has no whole seconds and no dates in
/// milliseconds, and a reader would take them for plain integers, so they are converted as pyarrow converts them.
pub fn in_file(data_type: &DataType) -> Result<DataType, Unsupported> {
    map_leaves(data_type, &mut |leaf| {
        let refused = || Err(Unsupported(format!("the type {leaf}, which a Parquet file cannot hold")));
        match leaf {
            Timestamp(unit, zone) => {
                let zone = zone.as_deref().map(|zone| check_zone(zone).map(|()| portable_zone(zone))).transpose()?;
                Ok(Timestamp(if *unit == Second { Millisecond } else { *unit }, zone))
            }
            Date32 | Date64 => Ok(Date32),
            Time32(Second | Millisecond) => Ok(Time32(Millisecond)),
            Time64(Microsecond | Nanosecond) | Duration(_) => Ok(leaf.clone()),
            Time32(Microsecond | Nanosecond) | Time64(Second | Millisecond) => refused(),
            Decimal32(digits, scale)
            | Decimal64(digits, scale)
            | Decimal128(digits, scale)
            | Decimal256(digits, scale) => {
                if u8::try_from(*scale).is_ok_and(|scale| scale <= *digits) {
                    Ok(leaf.clone())
                } else {
                    refused()
                }
            }
            Null | Boolean | Utf8 | Binary | FixedSizeBinary(1..) | Float16 | Float32 | Float64 => Ok(leaf.clone()),
            Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | UInt64 => Ok(leaf.clone()),
            // Parquet's intervals have no sign and no nanoseconds, and pyarrow reads them as bytes.
            Interval(_) => Err(Unsupported("the type INTERVAL, which a Parquet file cannot hold".into())),
            // Of the nested types, only a struct without fields is a leaf.
            Union(..) | FixedSizeBinary(..=0) | Struct(_) | List(_) | Map(..) => refused(),
            // No plan has these.
            LargeUtf8 | Utf8View | LargeBinary | BinaryView | Dictionary(..) | RunEndEncoded(..) => refused(),
            LargeList(_) | ListView(_) | LargeListView(_) | FixedSizeList(..) => refused(),
        }
    })
}

/// The type that a plan's column has in a Delta table. Each holds all the values, but for nanoseconds.
pub fn in_delta(data_type: &DataType) -> Result<DataType, Unsupported> {
    map_leaves(data_type, &mut |leaf| {
        let refused = || Err(Unsupported(format!("the type {leaf}, which a Delta table cannot hold")));
        match leaf {
            Boolean | Utf8 | Int8 | Int16 | Int32 | Int64 | Float32 | Float64 => Ok(leaf.clone()),
            UInt8 => Ok(Int16),
            UInt16 => Ok(Int32),
            UInt32 => Ok(Int64),
            UInt64 => Ok(Decimal128(20, 0)),
            Float16 => Ok(Float32),
            Binary | FixedSizeBinary(_) => Ok(Binary),
            Date32 | Date64 => Ok(Date32),
            Timestamp(_, zone) => Ok(Timestamp(Microsecond, zone.as_ref().map(|_| "UTC".into()))),
            Decimal32(digits, scale)
            | Decimal64(digits, scale)
            | Decimal128(digits, scale)
            | Decimal256(digits, scale) => {
                if *digits <= 38 && u8::try_from(*scale).is_ok_and(|scale| scale <= *digits) {
                    Ok(Decimal128(*digits, *scale))
                } else {
                    refused()
                }
            }
            Null | Time32(_) | Time64(_) | Duration(_) | Interval(_) => refused(),
            Union(..) | Struct(_) | List(_) | Map(..) => refused(),
            LargeUtf8 | Utf8View | LargeBinary | BinaryView | Dictionary(..) | RunEndEncoded(..) => refused(),
            LargeList(_) | ListView(_) | LargeListView(_) | FixedSizeList(..) => refused(),
        }
    })
}

/// Refuses a time zone that is neither an offset nor a name in the IANA database.
pub fn check_zone(zone: &str) -> Result<(), Unsupported> {
    zone.parse::<Tz>().map(drop).map_err(|_| Unsupported(format!("the time zone `{zone:.60}`, which is not known")))
}

/// The type in which other programs are given a plan's column in an Arrow stream.
pub fn in_stream(data_type: &DataType) -> DataType {
    let Ok(portable) = map_leaves::<Infallible>(data_type, &mut |leaf| {
        let Timestamp(unit, Some(zone)) = leaf else { return Ok(leaf.clone()) };
        Ok(Timestamp(*unit, Some(portable_zone(zone))))
    });
    portable
}

/// Arrow's format spells an offset as `+05:30`. This library also takes `+0530` and `+05`, which others do not.
fn portable_zone(zone: &str) -> Arc<str> {
    match zone.as_bytes() {
        [b'+' | b'-', _, _] => format!("{zone}:00").into(),
        [b'+' | b'-', _, _, _, _] => format!("{}:{}", &zone[..3], &zone[3..]).into(),
        _ => zone.into(),
    }
}
