//! Column types. The `match` has no catch-all arm, so a type that Arrow adds does not compile until it has one here.
#![deny(clippy::wildcard_enum_match_arm)]

use arrow::datatypes::DataType::{self, *};

/// The type of the column that is made in PostgreSQL. What has no like there becomes text, as `baton` prints it.
pub fn column_type(data_type: &DataType) -> String {
    let name = match data_type {
        Boolean => "boolean",
        Int8 | Int16 | UInt8 => "smallint",
        Int32 | UInt16 => "integer",
        Int64 | UInt32 => "bigint",
        UInt64 | Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => "numeric",
        Float16 | Float32 => "real",
        Float64 => "double precision",
        Binary | FixedSizeBinary(_) => "bytea",
        Date32 | Date64 => "date",
        Time32(_) | Time64(_) => "time",
        Timestamp(_, None) => "timestamp",
        Timestamp(_, Some(_)) => "timestamptz",
        Duration(_) => "interval",
        List(item) if !item.data_type().is_nested() => return column_type(item.data_type()) + "[]",
        Null | Utf8 | List(_) | Struct(_) | Map(..) => "text",
        // No sink has these.
        Interval(_) | Union(..) | LargeUtf8 | Utf8View | LargeBinary | BinaryView | Dictionary(..) => "text",
        RunEndEncoded(..) | LargeList(_) | ListView(_) | LargeListView(_) | FixedSizeList(..) => "text",
    };
    name.into()
}
