//! Dates as they are written for people, such as `28.12.2023`, turned into those of ISO 8601.

use arrow::compute::kernels::cast_utils::string_to_time_nanoseconds;
use chrono::{
    Datelike, NaiveDate, NaiveTime,
    format::{Item, Numeric, ParseResult, Parsed, StrftimeItems, parse_and_remainder},
};

use super::numbers::is_digits;

/// A `date_format`, and how it is written.
#[derive(Clone, PartialEq)]
pub(super) struct DateFormat(Vec<Item<'static>>, String);

impl DateFormat {
    pub fn new(format: &str) -> Self {
        Self(StrftimeItems::new(format).parse_to_owned().expect("the workflow was checked"), format.into())
    }

    pub fn written(&self) -> &str {
        &self.1
    }

    pub fn lacks_century(&self) -> bool {
        self.1.contains("%y")
    }

    /// A time of day may follow the date, whether or not the format has one.
    pub fn plain(&self, text: &str) -> Option<String> {
        let mut parsed = Parsed::new();
        let rest = self.parse(&mut parsed, text)?;
        let date = parsed.to_naive_date().ok().filter(|date| self.is_whole(text, *date))?;
        let time = match (rest, parsed.hour_mod_12()) {
            (Ok(""), Some(_)) => parsed.to_naive_time().ok()?,
            (Ok(""), None) => return Some(date.to_string()),
            (Err(error), None) if error.kind() == chrono::format::ParseErrorKind::TooShort => {
                return Some(date.to_string());
            }
            (Ok(rest), None) => time_of_day(rest.strip_prefix([' ', 'T', ','])?.trim_start())?,
            _ => return None,
        };
        Some(format!("{date}T{time}"))
    }

    /// Gives the rest of the text. `%f` stands for the digits of a fraction, which the parser would take for nanoseconds.
    fn parse<'a>(&self, parsed: &mut Parsed, mut rest: &'a str) -> Option<ParseResult<&'a str>> {
        for (at, items) in self.0.split(|item| matches!(item, Item::Numeric(Numeric::Nanosecond, _))).enumerate() {
            if at > 0 {
                let fraction;
                (fraction, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
                let nanoseconds = format!("{:0<9}", fraction.trim_end_matches('0'));
                (!fraction.is_empty() && nanoseconds.len() == 9).then_some(())?;
                parsed.set_nanosecond(nanoseconds.parse().ok()?).ok()?;
            }
            match parse_and_remainder(parsed, rest, items.iter()) {
                Ok(after) => rest = after,
                error => return Some(error),
            }
        }
        Some(Ok(rest))
    }

    /// The parser would take `24` for a year in the first century, and `202411` for the first of January.
    fn is_whole(&self, text: &str, date: NaiveDate) -> bool {
        let written = || date.and_time(NaiveTime::MIN).format_with_items(self.0.iter()).to_string();
        (date.year() >= 1000 || text.contains(&format!("{:04}", date.year())))
            && (!is_digits(text) || text.len() == written().len())
    }
}

/// Such as `9:05`, `21:05:30.5` or `9:05 PM`.
pub(super) fn time_of_day(text: &str) -> Option<NaiveTime> {
    let nanoseconds = (text.contains(':') && !would_be_cut(text)).then(|| string_to_time_nanoseconds(text).ok())??;
    arrow::temporal_conversions::time64ns_to_time(nanoseconds)
}

/// Arrow drops what is finer than a nanosecond, and takes a leap second for the second after it.
fn would_be_cut(time: &str) -> bool {
    let (clock, fraction) = time.split_once('.').unwrap_or((time, ""));
    clock.split(':').nth(2).is_some_and(|second| second.starts_with("60"))
        || fraction.bytes().take_while(u8::is_ascii_digit).skip(9).any(|digit| digit != b'0')
}

/// The formats in which the text could be a date, whatever follows that.
pub(super) fn likely_formats(text: &str) -> Vec<DateFormat> {
    const ORDERS: [[char; 3]; 3] = [['d', 'm', 'Y'], ['m', 'd', 'Y'], ['Y', 'm', 'd']];
    let (mut parts, mut rest) = ([("", ""); 3], text);
    for (word, gap) in &mut parts {
        let is_number = rest.starts_with(|it: char| it.is_ascii_digit());
        let ends_word = |it: char| if is_number { !it.is_ascii_digit() } else { !it.is_ascii_alphabetic() };
        (*word, rest) = rest.split_at(rest.find(ends_word).unwrap_or(rest.len()));
        (*gap, rest) = rest.split_at(rest.find(|it| !" ,-./".contains(it)).unwrap_or(rest.len()));
    }
    if !rest.is_empty() && !rest.contains(':') {
        return Vec::new();
    }
    parts[2].1 = "";
    let format = |order: [char; 3]| {
        let specifier = |(word, _): (&str, &str), unit| match (unit, is_digits(word), word.len()) {
            ('d', true, 1 | 2) => Some("%d"),
            ('m', true, 1 | 2) => Some("%m"),
            // This also reads the short names.
            ('m', false, 3..=9) => Some("%B"),
            ('Y', true, 4) => Some("%Y"),
            // `1.2.23` is rather a version.
            ('Y', true, 2) if order[0] != 'Y' && (parts[0].1 != "." || text.len() >= 8) => Some("%y"),
            _ => None,
        };
        let [first, second, third] = [0, 1, 2].map(|at| specifier(parts[at], order[at]));
        let format = [first?, parts[0].1, second?, parts[1].1, third?].concat();
        NaiveDate::parse_and_remainder(text, &format).is_ok().then(|| DateFormat::new(&format))
    };
    ORDERS.into_iter().filter_map(format).collect()
}
