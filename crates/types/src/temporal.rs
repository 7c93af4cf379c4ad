//! Dates, times, timestamps and durations as text, over the whole range of their integers.
//!
//! The calendar library covers 262,000 years either way, and a timestamp in seconds covers 292 billion.

use std::fmt::{self, Write};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, make_array, new_empty_array},
    compute::cast,
    datatypes::{DataType, TimeUnit},
    error::ArrowError,
    util::display::{DisplayIndex, FormatResult},
};
use chrono::{DateTime, Datelike, NaiveDate};

use crate::{Style, Zone};

pub(crate) const SECOND: i128 = 1_000_000_000;
pub(crate) const DAY: i128 = 86_400 * SECOND;
/// The Gregorian calendar repeats itself after this many days.
pub(crate) const DAYS_IN_400_YEARS: i128 = 146_097;

/// How many nanoseconds the unit has.
pub(crate) fn nanoseconds(unit: &TimeUnit) -> i128 {
    match unit {
        TimeUnit::Second => SECOND,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

/// A column of one of these types.
pub(crate) struct Temporal {
    values: Int64Array,
    /// How many nanoseconds a value of 1 is.
    unit: i128,
    kind: Kind,
    style: Style,
}

enum Kind {
    Date,
    Time,
    Timestamp(Option<Zone>),
    Duration,
}

impl Temporal {
    /// Gives `None` for any other type.
    pub fn new(array: &dyn Array, style: Style) -> Result<Option<Self>, ArrowError> {
        let (kind, unit) = match array.data_type() {
            DataType::Date32 => (Kind::Date, DAY),
            DataType::Date64 => (Kind::Date, nanoseconds(&TimeUnit::Millisecond)),
            DataType::Time32(unit) | DataType::Time64(unit) => (Kind::Time, nanoseconds(unit)),
            DataType::Timestamp(unit, zone) => {
                (Kind::Timestamp(zone.as_deref().map(str::parse).transpose()?), nanoseconds(unit))
            }
            DataType::Duration(unit) => (Kind::Duration, nanoseconds(unit)),
            _ => return Ok(None),
        };
        let integers = make_array(array.to_data().into_builder().data_type(storage(array.data_type())).build()?);
        Ok(Some(Self { values: cast(&integers, &DataType::Int64)?.as_primitive().clone(), unit, kind, style }))
    }

    /// Writes the day of `instant`, and gives what must end the text.
    fn date(&self, instant: i128, out: &mut dyn Write) -> Result<&'static str, fmt::Error> {
        let days = instant.div_euclid(DAY);
        let date = DateTime::from_timestamp(days.rem_euclid(DAYS_IN_400_YEARS) as i64 * 86_400, 0);
        let date = date.expect("it is between 1970 and 2370");
        let year = i128::from(date.year()) + 400 * days.div_euclid(DAYS_IN_400_YEARS);
        let is_bc = self.style == Style::Postgres && year < 1;
        match self.style {
            Style::Iso if !(0..=9999).contains(&year) => write!(out, "{year:+05}")?,
            _ => write!(out, "{:04}", if is_bc { 1 - year } else { year })?,
        }
        write!(out, "-{:02}-{:02}", date.month(), date.day())?;
        Ok(if is_bc { " BC" } else { "" })
    }

    /// The zone's offset in seconds, or 0 if the reader could not take it. The text is then in UTC.
    fn offset(&self, zone: &Zone, instant: i128) -> i32 {
        let offset = zone.offset_at(instant.div_euclid(SECOND));
        let is_too_large = self.style == Style::Postgres && offset.abs() >= 16 * 3600;
        if offset % 60 != 0 || is_too_large { 0 } else { offset }
    }

    fn timestamp(&self, zone: Option<&Zone>, instant: i128, out: &mut dyn Write) -> fmt::Result {
        let offset = zone.map(|zone| self.offset(zone, instant));
        let local = instant + i128::from(offset.unwrap_or(0)) * SECOND;
        let era = self.date(local, out)?;
        out.write_char('T')?;
        time(local.rem_euclid(DAY), out)?;
        match offset.map(|offset| (if offset < 0 { '-' } else { '+' }, offset.abs() / 60)) {
            None => {}
            Some((_, 0)) => out.write_char('Z')?,
            Some((sign, minutes)) => write!(out, "{sign}{:02}:{:02}", minutes / 60, minutes % 60)?,
        }
        out.write_str(era)
    }

    fn duration(&self, length: i128, out: &mut dyn Write) -> fmt::Result {
        let (sign, length) = (if length < 0 { "-" } else { "" }, length.abs());
        let seconds = format!("{}.{:09}", length / SECOND, length % SECOND);
        let seconds = seconds.trim_end_matches('0').trim_end_matches('.');
        match self.style {
            Style::Iso if length == 0 => out.write_str("P0D"),
            Style::Iso => write!(out, "{sign}PT{seconds}S"),
            Style::Postgres => write!(out, "{sign}{seconds} seconds"),
        }
    }
}

fn storage(data_type: &DataType) -> DataType {
    if data_type.primitive_width() == Some(4) { DataType::Int32 } else { DataType::Int64 }
}

/// An array of the one value that is shown as this very text in [`Style::Iso`].
pub(crate) fn shown_as(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    let Temporal { kind, unit, .. } = Temporal::new(&new_empty_array(data_type), Style::Iso).ok()??;
    let ticks = Int64Array::from(vec![i64::try_from(kind.guess(text)? / unit).ok()?]);
    let stored = cast(&ticks, &storage(data_type)).ok()?.to_data();
    let value = make_array(stored.into_builder().data_type(data_type.clone()).build().ok()?);
    let is_right = crate::formatter(&value, Style::Iso).ok()?.value(0).to_string() == text;
    is_right.then_some(value)
}

impl Kind {
    /// The nanoseconds of a text that is well formed. It does not check that.
    fn guess(&self, text: &str) -> Option<i128> {
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let mut runs =
            Vec::from_iter(text.split(|it: char| !it.is_ascii_digit()).filter(|run| !run.is_empty()).take(9));
        let mut fraction = 0;
        if text.contains('.') {
            let place = match self {
                Self::Duration => 1,
                Self::Time => 3,
                Self::Date | Self::Timestamp(_) => 6,
            };
            fraction = format!("{:0<9}", runs.get(place)?).parse::<u32>().ok()?.into();
            runs.remove(place);
        }
        let numbers: Vec<i128> =
            runs.iter().map(|run| run.parse::<u64>().ok().map(i128::from)).collect::<Option<_>>()?;
        let clock = |parts: &[i128]| parts.iter().zip([3600, 60, 1]).map(|(part, it)| part * it * SECOND).sum::<i128>();
        match (self, &numbers[..]) {
            (Self::Duration, [seconds]) => Some(sign * (seconds * SECOND + fraction)),
            (Self::Time, parts) => Some(sign * (clock(parts) + fraction)),
            (Self::Date | Self::Timestamp(_), [year, month, day, rest @ ..]) => {
                let (cycles, year) = ((sign * year).div_euclid(400), (sign * year).rem_euclid(400));
                let date = NaiveDate::from_ymd_opt(year as i32, *month as u32, *day as u32)?;
                let days =
                    i128::from((date - DateTime::UNIX_EPOCH.date_naive()).num_days()) + cycles * DAYS_IN_400_YEARS;
                let (time, offset) = rest.split_at(rest.len().min(3));
                let is_west = text.rsplit_once('T').is_some_and(|(_, time)| time.contains('-'));
                Some(days * DAY + clock(time) + fraction + if is_west { clock(offset) } else { -clock(offset) })
            }
            _ => None,
        }
    }
}

/// A time of day. A file may hold `24:00:00`, or any other integer.
fn time(since_midnight: i128, out: &mut dyn Write) -> fmt::Result {
    let sign = if since_midnight < 0 { "-" } else { "" };
    let (seconds, fraction) = (since_midnight.abs() / SECOND, since_midnight.abs() % SECOND);
    write!(out, "{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    match fraction {
        0 => Ok(()),
        _ if fraction % 1_000_000 == 0 => write!(out, ".{:03}", fraction / 1_000_000),
        _ if fraction % 1_000 == 0 => write!(out, ".{:06}", fraction / 1_000),
        _ => write!(out, ".{fraction:09}"),
    }
}

impl DisplayIndex for Temporal {
    fn write(&self, row: usize, out: &mut dyn Write) -> FormatResult {
        if self.values.is_null(row) {
            return Ok(out.write_str("NULL")?);
        }
        let nanoseconds = i128::from(self.values.value(row)) * self.unit;
        Ok(match &self.kind {
            Kind::Date => self.date(nanoseconds, out).and_then(|era| out.write_str(era)),
            Kind::Time => time(nanoseconds, out),
            Kind::Timestamp(zone) => self.timestamp(zone.as_ref(), nanoseconds, out),
            Kind::Duration => self.duration(nanoseconds, out),
        }?)
    }
}
