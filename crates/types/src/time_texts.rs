//! Finds the texts for which Arrow or DataFusion would make up a time of day.

use chrono::format::{Parsed, StrftimeItems, parse};

/// Whether it is a bare number. Arrow takes that for a count of the time's unit, so `1430` would be just after midnight.
pub fn is_count_of_ticks(text: &str) -> bool {
    text.trim_ascii().parse::<i64>().is_ok()
}

/// Whether the first format that reads a date from the text reads only a part of a time, such as an hour without `AM`
/// or `PM`. DataFusion gives midnight then.
pub fn has_part_of_a_time<'a>(text: &str, mut formats: impl Iterator<Item = &'a str>) -> bool {
    let read = formats.find_map(|format| {
        let mut parts = Parsed::new();
        parse(&mut parts, text, StrftimeItems::new(format)).ok()?;
        (parts.timestamp().is_some() || parts.to_naive_date().is_ok()).then_some(parts)
    });
    read.is_some_and(|parts| {
        let clock = [parts.hour_div_12(), parts.hour_mod_12(), parts.minute(), parts.second(), parts.nanosecond()];
        parts.timestamp().is_none() && clock.iter().any(Option::is_some) && parts.to_naive_time().is_err()
    })
}
