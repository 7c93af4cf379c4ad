//! Dates and timestamps that were written in Java's old calendar, which is Julian before 15 October 1582.
//!
//! Parquet's is Gregorian throughout. So `0001-01-01`, which often stands for "since always", would be read as
//! `0000-12-30`. A writer that uses the old calendar says so in the footer.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, make_array, timezone::Tz},
    compute::cast,
    datatypes::{DataType, Date32Type, Int64Type, TimeUnit},
    error::ArrowError,
};
use chrono::{DateTime, NaiveDate, Offset, TimeZone};
use parquet::{
    basic::{LogicalType, Type as Physical},
    file::metadata::FileMetaData,
    schema::types::ColumnDescriptor,
};

const DAY_SECONDS: i64 = 86_400;
/// 15 October 1582, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1 March of the year 0 in the Julian calendar. From there, leap days are the last of each four years.
const JULIAN_START: i64 = -719_470;
/// Before 1900, the old calendar gives each time zone the standard offset that it has today.
const FIRST_SECOND_OF_1900: i64 = -25_567 * DAY_SECONDS;

/// Which of a file's values are in the old calendar.
#[derive(Clone)]
pub(super) struct LegacyCalendar {
    dates: bool,
    timestamps: bool,
    int96: bool,
    /// The writer's. Spark tells it from release 3.2.1 on, and it is otherwise taken to be UTC.
    zone: Tz,
}

impl LegacyCalendar {
    pub fn of(file: &FileMetaData) -> Option<Self> {
        let find = |key: &str| {
            let pair = file.key_value_metadata()?.iter().find(|pair| pair.key == key)?;
            Some(pair.value.as_deref().unwrap_or_default())
        };
        let release = find("org.apache.spark.version").and_then(|version| {
            let mut numbers = version.split('.').map(|number| number.parse::<u32>().ok());
            Some((numbers.next()??, numbers.next()??))
        });
        let is_legacy = |key, until| find(key).is_some() || release.is_some_and(|release| release < until);
        let timestamps = is_legacy("org.apache.spark.legacyDateTime", (3, 0));
        let int96 = is_legacy("org.apache.spark.legacyINT96", (3, 1));
        let dates = timestamps || find("writer.date.proleptic") == Some("false");
        (dates || int96).then_some(())?;
        let zone = find("org.apache.spark.timeZone").map(|zone| zone.strip_prefix("GMT").unwrap_or(zone));
        Some(Self { dates, timestamps, int96, zone: zone.into_iter().chain(["+00"]).find_map(|it| it.parse().ok())? })
    }

    /// The column at `position` in the file, with the dates and the times on the clock that its writer was given.
    pub fn rebase(&self, column: &ArrayRef, file: &FileMetaData, position: usize) -> Result<ArrayRef, ArrowError> {
        let schema = file.schema_descr();
        let leaves = (0..schema.num_columns()).filter(|&leaf| schema.get_column_root_idx(leaf) == position);
        self.rebase_leaves(column, &mut leaves.map(|leaf| schema.column(leaf)))
    }

    fn rebase_leaves(
        &self,
        array: &ArrayRef,
        leaves: &mut dyn Iterator<Item = Arc<ColumnDescriptor>>,
    ) -> Result<ArrayRef, ArrowError> {
        if array.data_type().is_nested() {
            let data = array.to_data();
            let rebased = |child: &_| Ok(self.rebase_leaves(&make_array(Clone::clone(child)), leaves)?.to_data());
            let children = data.child_data().iter().map(rebased).collect::<Result<_, ArrowError>>()?;
            return Ok(make_array(data.into_builder().child_data(children).build()?));
        }
        let is_legacy = |leaf: Arc<ColumnDescriptor>| match (leaf.physical_type(), leaf.logical_type_ref()) {
            // An INT96 is decoded as twelve plain bytes.
            (Physical::FIXED_LEN_BYTE_ARRAY, _) => self.int96,
            // Timestamps without a zone came to Spark after the new calendar.
            (_, Some(LogicalType::Timestamp(timestamp))) => self.timestamps && timestamp.is_adjusted_to_u_t_c,
            _ => self.timestamps,
        };
        Ok(match (array.data_type(), leaves.next().is_some_and(is_legacy)) {
            (DataType::Date32, _) if self.dates => {
                let rebased = |day: i32| gregorian_day(day.into()).map_or(day, |day| day as i32);
                Arc::new(array.as_primitive::<Date32Type>().unary::<_, Date32Type>(rebased))
            }
            (DataType::Timestamp(unit, _), true) => {
                let each = match unit {
                    TimeUnit::Second => 1,
                    TimeUnit::Millisecond => 1000,
                    TimeUnit::Microsecond => 1_000_000,
                    TimeUnit::Nanosecond => 1_000_000_000,
                };
                let rebased = |ticks: i64| ticks.saturating_add(self.shift(ticks.div_euclid(each)).unwrap_or(0) * each);
                let ticks = cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().unary::<_, Int64Type>(rebased);
                make_array(ticks.into_data().into_builder().data_type(array.data_type().clone()).build()?)
            }
            _ => array.clone(),
        })
    }

    /// How many seconds later than `second` the meant instant is, if they differ.
    fn shift(&self, second: i64) -> Option<i64> {
        const JANUARY_AND_JULY_2024: [i64; 2] = [1_704_067_200, 1_719_792_000];
        (second < FIRST_SECOND_OF_1900).then_some(())?;
        let at = |second| DateTime::from_timestamp(second, 0).map(|instant| instant.naive_utc());
        let offset = |second| Some(self.zone.offset_from_utc_datetime(&at(second)?).fix().local_minus_utc());
        let clock = second + i64::from(JANUARY_AND_JULY_2024.into_iter().filter_map(offset).min()?);
        let clock = gregorian_day(clock.div_euclid(DAY_SECONDS))? * DAY_SECONDS + clock.rem_euclid(DAY_SECONDS);
        Some(self.zone.from_local_datetime(&at(clock)?).latest()?.timestamp() - second)
    }
}

/// The day that has the date which `day` has in the old calendar. A leap day that is only Julian becomes 1 March.
fn gregorian_day(day: i64) -> Option<i64> {
    if day >= FIRST_GREGORIAN_DAY {
        return Some(day);
    }
    let year = (4 * (day - JULIAN_START) + 3).div_euclid(1461);
    let since_march = day - JULIAN_START - (1461 * year).div_euclid(4);
    Some(i64::from(Date32Type::from_naive_date(NaiveDate::from_ymd_opt(year.try_into().ok()?, 3, 1)?)) + since_march)
}
