//! The types that a plan uses, and their names in SQL.

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use regex::{Captures, Regex};

/// The fewest places that a quotient or a mean of decimals has.
pub const QUOTIENT_PLACES: i8 = 18;

/// The type of a column that holds such values. A bare `NULL` is kept as a `BIGINT`.
pub fn storable(data_type: &DataType) -> DataType {
    if data_type.is_null() { DataType::Int64 } else { data_type.clone() }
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

/// A message of DataFusion's, with those names in place of Arrow's.
pub fn with_type_names(message: &str) -> String {
    static TYPE: LazyLock<Regex> = LazyLock::new(|| {
        let leaf = r"Boolean|U?Int\d+|Float\d+|Utf8|Date32|(?:Decimal128|Timestamp|Interval)\([^()]*\)";
        Regex::new(&format!(r"\b(?:List\((?:{leaf})\)|{leaf})")).expect("it is one")
    });
    let name = |found: &Captures| {
        let is_whole = !message[found.get_match().end()..].starts_with(char::is_alphanumeric);
        found[0].parse().ok().filter(|_| is_whole).map_or_else(|| found[0].into(), |it| type_name(&it))
    };
    TYPE.replace_all(message, name).into()
}

pub fn has_places(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Decimal128(_, 1..) | DataType::Decimal256(_, 1..))
}

/// Whether it has the places of a quotient or a mean of decimals.
pub fn is_quotient(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Decimal128(_, QUOTIENT_PLACES..) | DataType::Decimal256(_, QUOTIENT_PLACES..))
}

/// The same nesting with other leaves.
pub fn with_leaves(data_type: &DataType, leaf: impl Fn(&DataType) -> DataType) -> DataType {
    let Ok(other) = baton_types::map_leaves::<std::convert::Infallible>(data_type, &mut |own| Ok(leaf(own)));
    other
}
