//! `strftime` and `strptime`. Their formats are DuckDB's, which differ from Chrono's in `%f`, `%c`, `%x` and `%z`.

use std::fmt::Write;

use arrow::{
    array::{Array, ArrayRef, AsArray},
    datatypes::{DataType, TimeUnit, TimestampMicrosecondType},
};
use chrono::{Datelike, Days, NaiveDate, Weekday};
use datafusion_common::Result;

use crate::{
    arguments::{Arguments, known, shown},
    dates::{DAY, SECOND, Times, date_of, midnight_of},
    function::{Kind::*, Scalar, TIMESTAMP},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("strftime", &[Either(&Text, &Time), Either(&Text, &Time)], |_| DataType::Utf8, strftime).cheap(),
    Scalar::new("strptime", &[Text, Texts], |_| TIMESTAMP, |it| strptime(it, false)).cheap(),
    Scalar::new("try_strptime", &[Text, Texts], |_| TIMESTAMP, |it| strptime(it, true)).cheap(),
    Scalar::new("strptime_tz", &[Text, Texts], instant, |it| strptime(it, false)).cheap(),
    Scalar::new("try_strptime_tz", &[Text, Texts], instant, |it| strptime(it, true)).cheap(),
];

/// A list of formats is tried in turn, so its length bounds the passes over a text.
const MOST_FORMATS: usize = 32;
const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const WEEKDAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

fn instant(_: &[DataType]) -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

/// Whether `strptime` of this format gives an instant, as `strptime_tz` does.
pub fn reads_an_offset(format: &str) -> bool {
    compile(format, true).is_ok_and(|pieces| pieces.iter().any(|it| matches!(it, Piece::Field('z', _))))
}

#[derive(Clone, Copy)]
enum Piece {
    Letter(char),
    /// Its code, and whether it is padded with zeros.
    Field(char, bool),
}

fn compile(format: &str, is_read: bool) -> Result<Vec<Piece>, String> {
    let (mut pieces, mut letters) = (Vec::new(), format.chars().peekable());
    while let Some(letter) = letters.next() {
        if letter != '%' {
            pieces.push(Piece::Letter(letter));
            continue;
        }
        let is_padded = letters.next_if_eq(&'-').is_none();
        match letters.next() {
            Some('%') => pieces.push(Piece::Letter('%')),
            Some('c') => pieces.extend(compile("%x %X", is_read)?),
            Some('x') => pieces.extend(compile("%Y-%m-%d", is_read)?),
            Some('X' | 'T') => pieces.extend(compile("%H:%M:%S", is_read)?),
            Some(code) if "aAbBdfgGhHIjmMnpSuVyYz".contains(code) || !is_read && "UwW".contains(code) => {
                pieces.push(Piece::Field(code, is_padded));
            }
            code => return Err(format!("does not know `%{}` in the format {}", code.unwrap_or(' '), shown(format))),
        }
    }
    Ok(pieces)
}

/// The format may also come first.
fn strftime(arguments: &Arguments) -> Result<ArrayRef> {
    let at = usize::from(*arguments[1].array.data_type() == DataType::Utf8);
    let (formats, times) = (&arguments[at], &arguments[1 - at]);
    let mut all = match (formats.array.data_type(), times.array.data_type()) {
        (DataType::Utf8, DataType::Date32 | DataType::Timestamp(..)) => {
            arguments.patterns(&[at], formats.texts(), |format| compile(format, false))?
        }
        _ => return Err(arguments.error("takes a date or a timestamp, and a format; cast a text to DATE or TIMESTAMP")),
    };
    let (clocks, instants) = (Times::on_the_clock(times)?, Times::in_utc(times)?);
    let (clocks, instants) = (clocks.rows(), instants.rows());
    let is_fine = matches!(times.array.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _));
    let fine = is_fine.then(|| times.values::<arrow::datatypes::TimestampNanosecondType>());
    arguments.texts(|row, text| {
        let time = known!(clocks(row)?);
        let (date, clock) = (date_of(time), time.rem_euclid(DAY));
        let (hour, weekday) = (clock / (3600 * SECOND), i64::from(date.weekday().num_days_from_monday()));
        for &piece in known!(all.of(row)?).iter() {
            let (code, is_padded) = match piece {
                Piece::Letter(letter) => {
                    text.push(letter);
                    continue;
                }
                Piece::Field(code, is_padded) => (code, is_padded),
            };
            let mut number = |value: i64, digits: usize| push_number(text, value, if is_padded { digits } else { 1 });
            match code {
                'Y' => number(date.year().into(), 4),
                'y' => number(date.year().rem_euclid(100).into(), 2),
                'm' => number(date.month().into(), 2),
                'd' => number(date.day().into(), 2),
                'H' => number(hour, 2),
                'I' => number((hour + 11) % 12 + 1, 2),
                'M' => number(clock / (60 * SECOND) % 60, 2),
                'S' => number(clock / SECOND % 60, 2),
                'g' => number(clock % SECOND / 1000, 3),
                'f' => number(clock % SECOND, 6),
                'n' => number(fine.and_then(|it| it(row)).unwrap_or(clock * 1000).rem_euclid(1000 * SECOND), 9),
                'j' => number(date.ordinal().into(), 3),
                'u' => number(weekday + 1, 1),
                'w' => number((weekday + 1) % 7, 1),
                'U' => number((i64::from(date.ordinal0()) + 7 - (weekday + 1) % 7) / 7, 2),
                'W' => number((i64::from(date.ordinal0()) + 7 - weekday) / 7, 2),
                'V' => number(date.iso_week().week().into(), 2),
                'G' => number(date.iso_week().year().into(), 4),
                'A' => text.push_str(WEEKDAYS[weekday as usize]),
                'a' => text.push_str(&WEEKDAYS[weekday as usize][..3]),
                'B' => text.push_str(MONTHS[date.month0() as usize]),
                'b' | 'h' => text.push_str(&MONTHS[date.month0() as usize][..3]),
                'p' => text.push_str(if hour < 12 { "AM" } else { "PM" }),
                _ => {
                    let minutes = (time - known!(instants(row)?)) / (60 * SECOND);
                    _ = write!(text, "{}{:02}", if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60);
                    if minutes % 60 != 0 {
                        _ = write!(text, ":{:02}", minutes.abs() % 60);
                    }
                }
            }
        }
        Ok(Some(()))
    })
}

#[inline]
fn push_number(text: &mut String, value: i64, digits: usize) {
    let digit = |value: i64| char::from(b'0' + (value % 10) as u8);
    match (value, digits) {
        (0..100, 2) => text.extend([digit(value / 10), digit(value)]),
        (0..10_000, 4) => text.extend([digit(value / 1000), digit(value / 100), digit(value / 10), digit(value)]),
        (..0, _) => _ = write!(text, "{value}"),
        _ => _ = write!(text, "{value:0digits$}"),
    }
}

fn strptime(arguments: &Arguments, is_try: bool) -> Result<ArrayRef> {
    let (texts, formats) = (arguments[0].texts(), &arguments[1]);
    let compile_all = |place: usize| {
        let own =
            formats.array.as_list_opt::<i32>().map_or_else(|| formats.array.slice(place, 1), |it| it.value(place));
        if own.len() > MOST_FORMATS {
            return Err(format!("takes at most {MOST_FORMATS} formats"));
        }
        own.as_string::<i32>().iter().flatten().map(|format| compile(format, true)).collect::<Result<Vec<_>, _>>()
    };
    let place = |row| Some(formats.place(row)).filter(|&place| formats.array.is_valid(place));
    let mut all = arguments.patterns(&[1], place, compile_all)?;
    arguments.values::<TimestampMicrosecondType>(|row| {
        let text = known!(texts(row));
        match known!(all.of(row)?).iter().find_map(|format| read(text, format)) {
            None if !is_try => {
                Err(format!("cannot read {} by its format; `try_strptime` would give NULL", shown(text)))
            }
            time => Ok(time),
        }
    })
}

/// What the format leaves out is as on 1 January 1900 at midnight.
fn read(text: &str, format: &[Piece]) -> Option<i64> {
    let (mut year, mut month, mut day, mut ordinal, mut iso) = (1900, 1, 1, None, [None; 3]);
    let (mut hour, mut microseconds, mut is_afternoon, mut rest) = (0, 0, None, Rest(text.trim_ascii()));
    for &piece in format {
        match piece {
            Piece::Letter(space) if space.is_ascii_whitespace() => {
                let after = rest.0.trim_ascii_start();
                rest.0 = (after.len() < rest.0.len() || after.is_empty()).then_some(after)?;
            }
            Piece::Letter(letter) => rest.0 = rest.0.strip_prefix(letter)?,
            Piece::Field('Y', _) => year = rest.number(4, 9999)?,
            Piece::Field('y', _) => year = 1969 + (rest.number(2, 99)? + 31) % 100,
            Piece::Field('m', _) => month = rest.number(2, 12)?,
            Piece::Field('d', _) => day = rest.number(2, 31)?,
            Piece::Field('j', _) => ordinal = Some(rest.number(3, 366)?),
            Piece::Field('G', _) => iso[0] = Some(rest.number(4, 9999)?),
            Piece::Field('V', _) => iso[1] = Some(rest.number(2, 53)?),
            Piece::Field('u', _) => iso[2] = Some(rest.number(1, 7).filter(|it| *it > 0)?),
            Piece::Field('H', _) => hour = rest.number(2, 23)?,
            Piece::Field('I', _) => hour = rest.number(2, 12).filter(|it| *it > 0)?,
            Piece::Field('M', _) => microseconds += rest.number(2, 59)? * 60 * SECOND,
            Piece::Field('S', _) => microseconds += rest.number(2, 59)? * SECOND,
            Piece::Field('g', _) => microseconds += rest.fraction(3)?,
            Piece::Field('f', _) => microseconds += rest.fraction(6)?,
            Piece::Field('n', _) => microseconds += rest.fraction(9)?,
            Piece::Field('p', _) => is_afternoon = Some(rest.word(&["AM", "PM"], 2)?),
            Piece::Field('B', _) => month = rest.word(&MONTHS, usize::MAX)? + 1,
            Piece::Field('b' | 'h', _) => month = rest.word(&MONTHS, 3)? + 1,
            Piece::Field('A', _) => _ = rest.word(&WEEKDAYS, usize::MAX)?,
            Piece::Field('a', _) => _ = rest.word(&WEEKDAYS, 3)?,
            Piece::Field(..) => microseconds -= rest.offset_minutes()? * 60 * SECOND,
        }
    }
    if let Some(is_afternoon) = is_afternoon {
        hour = (hour <= 12).then_some(hour % 12 + 12 * is_afternoon)?;
    }
    let date = match (iso, ordinal) {
        ([None, None, _], None) => NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32)?,
        ([None, None, _], Some(ordinal)) => NaiveDate::from_yo_opt(year as i32, ordinal as u32)?,
        ([year, week, weekday], _) => {
            let monday = NaiveDate::from_isoywd_opt(year? as i32, week.unwrap_or(1) as u32, Weekday::Mon)?;
            monday + Days::new(weekday.unwrap_or(1) as u64 - 1)
        }
    };
    rest.0.is_empty().then(|| midnight_of(date) + hour * 3600 * SECOND + microseconds)
}

/// What is left of a text.
struct Rest<'a>(&'a str);

impl Rest<'_> {
    #[inline]
    fn number(&mut self, digits: usize, most: i64) -> Option<i64> {
        let own = self.0.bytes().take(digits).take_while(u8::is_ascii_digit);
        let (length, value) =
            own.fold((0, 0), |(length, value), digit| (length + 1, value * 10 + i64::from(digit - b'0')));
        self.0 = &self.0[length..];
        (length > 0 && value <= most).then_some(value)
    }

    /// In microseconds.
    fn fraction(&mut self, digits: usize) -> Option<i64> {
        let (before, value) = (self.0.len(), self.number(digits, i64::MAX)?);
        Some((value * 10_i64.pow((9 - (before - self.0.len())) as u32) + 500) / 1000)
    }

    /// The position of the word, of which so many letters are written.
    fn word(&mut self, words: &[&str], letters: usize) -> Option<i64> {
        words.iter().zip(0..).find_map(|(word, position)| {
            let word = &word[..letters.min(word.len())];
            self.0 = self.0.split_at_checked(word.len()).filter(|(own, _)| own.eq_ignore_ascii_case(word))?.1;
            Some(position)
        })
    }

    fn offset_minutes(&mut self) -> Option<i64> {
        let sign = self.word(&["-", "Z", "+"], 1)? - 1;
        if sign == 0 {
            return Some(0);
        }
        let hours = self.number(2, 23)?;
        self.0 = self.0.strip_prefix(':').unwrap_or(self.0);
        let minutes = if self.0.starts_with(|it: char| it.is_ascii_digit()) { self.number(2, 59)? } else { 0 };
        Some(sign * (hours * 60 + minutes))
    }
}
