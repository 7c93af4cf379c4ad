//! `date_trunc` of timestamps, in any year and by the clock of their zone.
//!
//! DataFusion's computes in nanoseconds, which end in 2262, and gives a day two beginnings where midnight repeats.

use arrow::{
    array::{Array, ArrayRef},
    compute::DatePart,
    datatypes::DataType,
    error::ArrowError,
};
use chrono::{Datelike, NaiveDate};

use crate::{
    temporal::{DAY, DAYS_IN_400_YEARS, SECOND, nanoseconds},
    zone::{Zone, integers, with_type},
};

enum Period {
    /// So many nanoseconds. An hour that the clocks repeat is two periods.
    Fixed(i128),
    Day,
    Week,
    Months(u32),
}

/// The beginning of the period that each timestamp is in. Gives `None` for other types, and for a name of no period.
pub fn truncate(timestamps: &ArrayRef, period: &str) -> Option<Result<ArrayRef, ArrowError>> {
    let DataType::Timestamp(unit, zone) = timestamps.data_type() else { return None };
    let (unit, period) = (nanoseconds(unit), Period::named(period)?);
    let zone: Zone = zone.as_deref().unwrap_or("+00:00").parse().ok()?;
    let beginning = |value: i64| {
        let instant = i128::from(value) * unit;
        let local = instant + i128::from(zone.offset_at(instant.div_euclid(SECOND))) * SECOND;
        let beginning = match period {
            Period::Fixed(length) => instant - local.rem_euclid(length),
            _ => zone.first_instant_of(period.first_day(local.div_euclid(DAY)) * 86_400) * SECOND,
        };
        i64::try_from(beginning.div_euclid(unit)).map_err(|_| ArrowError::ComputeError("Timestamp out of range".into()))
    };
    Some(integers(timestamps).and_then(|values| with_type(values.try_unary(beginning)?, timestamps.data_type())))
}

impl Period {
    fn named(name: &str) -> Option<Self> {
        Some(match name.to_lowercase().parse().ok()? {
            DatePart::Microsecond => Self::Fixed(1_000),
            DatePart::Millisecond => Self::Fixed(1_000_000),
            DatePart::Second => Self::Fixed(SECOND),
            DatePart::Minute => Self::Fixed(60 * SECOND),
            DatePart::Hour => Self::Fixed(3600 * SECOND),
            DatePart::Day => Self::Day,
            DatePart::Week => Self::Week,
            DatePart::Month => Self::Months(1),
            DatePart::Quarter => Self::Months(3),
            DatePart::Year => Self::Months(12),
            _ => return None,
        })
    }

    /// Days are counted from 1970-01-01, which was a Thursday.
    fn first_day(&self, day: i128) -> i128 {
        match *self {
            Self::Fixed(_) | Self::Day => day,
            Self::Week => day - (day + 3).rem_euclid(7),
            Self::Months(months) => {
                let date = NaiveDate::from_epoch_days(day.rem_euclid(DAYS_IN_400_YEARS) as i32);
                let date = date.expect("it is between 1970 and 2370");
                let first = NaiveDate::from_ymd_opt(date.year(), date.month0() / months * months + 1, 1);
                day - i128::from((date - first.expect("every month has a first day")).num_days())
            }
        }
    }
}
