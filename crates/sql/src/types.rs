//! The types that a plan uses, and their names in SQL.

use arrow::datatypes::{DataType, Field};

/// The plan's type for one of Arrow's: one kind of text, one kind of list, and NULL allowed everywhere.
pub fn normalise(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        Utf8View | LargeUtf8 => Utf8,
        BinaryView | LargeBinary => Binary,
        Dictionary(_, values) => normalise(values),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            DataType::new_list(normalise(item.data_type()), true)
        }
        Struct(fields) => {
            Struct(fields.iter().map(|it| Field::new(it.name(), normalise(it.data_type()), true)).collect())
        }
        other => other.clone(),
    }
}

/// The type of a column that holds such values. A bare `NULL` is kept as a `BIGINT`.
pub fn storable(data_type: &DataType) -> DataType {
    if data_type.is_null() { DataType::Int64 } else { data_type.clone() }
}

/// Whether an output file can hold it.
pub fn is_writable(data_type: &DataType) -> bool {
    match data_type {
        DataType::Interval(_) | DataType::Union(..) => false,
        DataType::List(item) | DataType::Map(item, _) => is_writable(item.data_type()),
        DataType::Struct(fields) => !fields.is_empty() && fields.iter().all(|field| is_writable(field.data_type())),
        _ => true,
    }
}

/// A type as an analyst would write it.
pub fn type_name(data_type: &DataType) -> String {
    use DataType::*;
    match data_type {
        Boolean => "BOOLEAN".into(),
        Int8 => "TINYINT".into(),
        Int16 => "SMALLINT".into(),
        Int32 => "INT".into(),
        Int64 => "BIGINT".into(),
        Float32 => "FLOAT".into(),
        Float64 => "DOUBLE".into(),
        Utf8 => "VARCHAR".into(),
        Date32 => "DATE".into(),
        Interval(_) => "INTERVAL".into(),
        Timestamp(..) => "TIMESTAMP".into(),
        Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
        List(item) => format!("{}[]", type_name(item.data_type())),
        other => other.to_string(),
    }
}
