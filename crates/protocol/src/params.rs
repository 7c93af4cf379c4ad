//! The values of a workflow's parameters.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::{Value, value::RawValue};

/// By name, without the `$`.
pub type Params = BTreeMap<String, Param>;

/// Such as `rate=0.5, target=400`.
pub fn in_a_line(params: &Params) -> String {
    Vec::from_iter(params.iter().map(|(name, value)| format!("{name}={value}"))).join(", ")
}

/// One value. In JSON it is a plain boolean, number or string, so a date arrives as a text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Param {
    /// A `BOOLEAN`.
    Boolean(bool),
    /// A `BIGINT`.
    Integer(i64),
    /// A `DOUBLE`, which is finite.
    Double(f64),
    /// A `DATE`, written as `2024-02-29`.
    Date(String),
    /// A `VARCHAR`.
    Text(String),
}

impl Eq for Param {}

impl fmt::Display for Param {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Boolean(value) => write!(out, "{value}"),
            Self::Integer(value) => write!(out, "{value}"),
            Self::Double(value) => write!(out, "{value:?}"),
            Self::Date(text) | Self::Text(text) => text.fmt(out),
        }
    }
}

impl Serialize for Param {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            _ if !serializer.is_human_readable() => Self::serialize(self, serializer),
            Self::Boolean(value) => serializer.serialize_bool(*value),
            Self::Integer(value) => serializer.serialize_i64(*value),
            Self::Double(value) => serializer.serialize_f64(*value),
            Self::Date(text) | Self::Text(text) => serializer.serialize_str(text),
        }
    }
}

impl<'de> Deserialize<'de> for Param {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        // The JSON library's own parser of fractions may miss the nearest double.
        let json = Box::<RawValue>::deserialize(deserializer)?;
        let param = match serde_json::from_str(json.get()) {
            Ok(Value::Bool(value)) => Some(Self::Boolean(value)),
            Ok(Value::Number(number)) => {
                number.as_i64().map(Self::Integer).or(json.get().parse().ok().map(Self::Double))
            }
            Ok(Value::String(text)) => Some(Self::Text(text)),
            _ => None,
        };
        param.ok_or_else(|| de::Error::custom("a parameter is a boolean, a number or a string"))
    }
}
