//! Finds the texts for which Arrow or DataFusion would make up a time of day.

use arrow::array::timezone::Tz;
use chrono::{
    TimeZone,
    format::{Parsed, StrftimeItems, parse},
};

/// Whether it is a bare number. Arrow takes that for a count of the time's unit, so `1430` would be just after midnight.
pub fn is_count_of_ticks(text: &str) -> bool {
    text.trim_ascii().parse::<i64>().is_ok()
}

/// What DataFusion would drop of the text, which it reads by the first format that finds a date.
pub fn dropped_part<'a>(text: &str, mut formats: impl Iterator<Item = &'a str>) -> Option<DroppedPart> {
    let (parts, zone) = formats.find_map(|format| read(text, format))?;
    if parts.timestamp().is_some() {
        return None;
    }
    let clock = [parts.hour_div_12(), parts.hour_mod_12(), parts.minute(), parts.second(), parts.nanosecond()];
    if clock.iter().any(Option::is_some) && parts.to_naive_time().is_err() {
        return Some(DroppedPart::Time);
    }
    drops_zone(&parts, zone).then_some(DroppedPart::Zone)
}

/// What a text says, and a timestamp that is read from it would not.
#[derive(Clone, Copy, Debug)]
pub enum DroppedPart {
    /// The text has only a part of a time, such as an hour without `AM` or `PM`. It would be midnight.
    Time,
    /// It has a zone and no time, or a time that the zone skips or repeats. It would be read in UTC.
    Zone,
}

/// As in DataFusion, a format that ends in `%Z` takes the text's last word for the name of a zone.
fn read(text: &str, format: &str) -> Option<(Parsed, Option<Tz>)> {
    let (text, format, zone) = match (text.trim_end().rsplit_once(' '), format.trim_end().strip_suffix(" %Z")) {
        (Some((text, name)), Some(format)) => (text, format, Some(name.parse::<Tz>().ok()?)),
        _ => (text, format, None),
    };
    let mut parts = Parsed::new();
    parse(&mut parts, text, StrftimeItems::new(format)).ok()?;
    (parts.timestamp().is_some() || parts.to_naive_date().is_ok()).then_some((parts, zone))
}

fn drops_zone(parts: &Parsed, zone: Option<Tz>) -> bool {
    let Some(zone) = zone else {
        return parts.offset().is_some_and(|offset| offset != 0) && parts.to_datetime().is_err();
    };
    let Ok(day) = parts.to_naive_date() else { return false };
    let in_utc = day.and_time(parts.to_naive_time().unwrap_or_default());
    parts.to_datetime_with_timezone(&zone).is_err()
        && zone.from_local_datetime(&in_utc).single().is_none_or(|instant| instant.naive_utc() != in_utc)
}
