//! What the statistics in a table's log prove about a file's values.

use std::collections::{BTreeMap, BTreeSet};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{DataType, Date32Type, Schema, TimeUnit},
};
use baton_types::{Bounds, Filter, Value};
use chrono::{DateTime, NaiveDateTime};
use serde_json::Value as Json;

use crate::mapping::StoredColumn;

/// Spark cuts a text to so many characters. To the greatest it then appends one of these, which some characters exceed.
const PREFIX_LENGTH: usize = 32;
const TIE_BREAKERS: [char; 3] = ['\u{7f}', '\u{fffd}', char::MAX];
/// Timestamps are cut to whole milliseconds.
const SLACK_MICROSECONDS: i128 = 1000;

/// Of the files in a batch of the kernel's scan, the paths of those in which no row can pass, as the log spells them.
pub(super) fn excluded(
    files: &RecordBatch,
    are_current: &[bool],
    filter: &Filter,
    schema: &Schema,
    stored: &[StoredColumn],
) -> Option<BTreeSet<String>> {
    let (columns, texts) = (filter.columns(), |name| files.column_by_name(name)?.as_string_opt::<i32>());
    let if_excluded = |(path, statistics): (Option<&str>, Option<&str>)| {
        let statistics: Json = serde_json::from_str(statistics.filter(|_| !columns.is_empty())?).ok()?;
        let of_column =
            |&at: &usize| Some((at, bounds(&statistics, &stored.get(at)?.name, schema.field(at).data_type())));
        path.filter(|_| !filter.may_pass(&BTreeMap::from_iter(columns.iter().filter_map(of_column)))).map(String::from)
    };
    // An earlier entry of a file may have had more of its rows deleted, and so narrower bounds.
    let entries = texts("path")?.iter().zip(texts("stats")?).enumerate();
    Some(
        entries
            .filter(|(row, _)| are_current.get(*row) != Some(&false))
            .filter_map(|(_, it)| if_excluded(it))
            .collect(),
    )
}

/// With deletion vectors a count of NULLs may be out of date, but one of none or of all stays true.
fn bounds(statistics: &Json, column: &str, data_type: &DataType) -> Bounds {
    let (nulls, rows) = (statistics["nullCount"][column].as_u64(), statistics["numRecords"].as_u64());
    Bounds {
        least: between(&statistics["minValues"][column], data_type).map(|(below, _)| below),
        greatest: between(&statistics["maxValues"][column], data_type).map(|(_, above)| above),
        may_have_nulls: nulls != Some(0),
        may_have_values: nulls.is_none() || nulls != rows,
    }
}

/// What the true value lies between, if the log has this. Decimals and floats may have been rounded on their way into JSON,
/// so they are left to the files' footers.
fn between(written: &Json, data_type: &DataType) -> Option<(Value, Value)> {
    let (number, slack) = match data_type {
        DataType::Utf8 => {
            let text = written.as_str()?;
            let prefix = text.trim_end_matches(TIE_BREAKERS).as_bytes();
            let prefix = &prefix[..prefix.len().min(PREFIX_LENGTH - 1)];
            return Some((Value::Text(prefix.into()), Value::above_prefix(prefix)));
        }
        DataType::Date32 => (Date32Type::from_naive_date(written.as_str()?.parse().ok()?).into(), 0),
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => {
            (DateTime::parse_from_rfc3339(written.as_str()?).ok()?.timestamp_micros(), SLACK_MICROSECONDS)
        }
        DataType::Timestamp(TimeUnit::Microsecond, None) => {
            let time: NaiveDateTime = written.as_str()?.trim_end_matches('Z').replace(' ', "T").parse().ok()?;
            (time.and_utc().timestamp_micros(), SLACK_MICROSECONDS)
        }
        _ if data_type.is_integer() => (written.as_i64()?, 0),
        _ => return None,
    };
    // Before 1970, writers differ in their calendars and in the seconds of their zones' offsets.
    let number = Some(i128::from(number)).filter(|&number| number >= 0 || !data_type.is_temporal())?;
    Some((Value::Number(number - slack), Value::Number(number + slack)))
}
