//! Dates as they are written for people, such as `28.12.2023`, turned into those of ISO 8601.

use arrow::compute::kernels::cast_utils::string_to_time_nanoseconds;
use chrono::{
    Datelike, Month, NaiveDate, NaiveTime, Weekday,
    format::{Item, Numeric, ParseResult, Parsed, StrftimeItems, parse_and_remainder},
};

use super::numbers::is_digits;

/// An input's `date_format`.
#[derive(Clone)]
pub(super) struct DateFormat(Vec<Item<'static>>);

impl DateFormat {
    pub fn new(format: &str) -> Self {
        Self(StrftimeItems::new(format).parse_to_owned().expect("the workflow was checked"))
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
    let nanoseconds = text.contains(':').then(|| string_to_time_nanoseconds(text).ok())??;
    arrow::temporal_conversions::time64ns_to_time(nanoseconds)
}

/// Whether a person would take it for a month, a quarter, a day or a moment, although it has none of the [`likely_formats`].
/// What begins with its year is in order as a text too.
pub(super) fn is_other_date(text: &str) -> bool {
    const OTHER_MONTHS: &str = "sept mär mrz mai okt dez januar februar märz juni juli oktober dezember janv févr avr juin juil \
                                août déc ene abr ago dic";
    const FILLERS: &str = "am pm t z utc gmt cet cest est edt cst cdt mst mdt pst pdt st nd rd th of at";
    let is_in = |list: &str, word: &str| list.split(' ').any(|it| it.eq_ignore_ascii_case(word));
    let is_month = |word: &str| word.parse::<Month>().is_ok() || is_in(OTHER_MONTHS, word);
    let is_zone = |word: &str| {
        let after_time = text.rsplit_once(':').map_or("", |(_, rest)| rest);
        (3..=5).contains(&word.len()) && word.bytes().all(|it| it.is_ascii_uppercase()) && after_time.contains(word)
    };
    let is_filler = |word: &str| word.parse::<Weekday>().is_ok() || is_in(FILLERS, word) || is_zone(word);
    let mut words = text.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty());
    let has_day = |part: &str| part.len() < text.len() && !likely_formats(part).is_empty();
    let has_short_numbers = || text.split(|it: char| !it.is_ascii_digit()).all(|it| it.len() <= 2 || is_year(it));
    is_period(text)
        || (words.clone().all(|word| is_month(word) || is_filler(word))
            && ((words.any(is_month) && (text.contains(' ') || has_short_numbers())) || text.split(' ').any(has_day)))
}

/// Such as `03/2024` or `Q1 2024`.
pub(super) fn is_period(text: &str) -> bool {
    text.split_once(['/', '-', '.', ' ']).is_some_and(|(part, year)| {
        is_year(year)
            && (matches!(part.as_bytes(), [b'Q', b'1'..=b'4'])
                || (part.len() <= 2 && matches!(part.parse(), Ok(1..=12_u8))))
    })
}

pub(super) fn is_year(text: &str) -> bool {
    text.len() == 4 && matches!(text.parse(), Ok(1900..2100_u16))
}

/// The formats in which the text could be a date, whatever follows that.
pub(super) fn likely_formats(text: &str) -> Vec<String> {
    const ORDERS: [[char; 3]; 3] = [['d', 'm', 'Y'], ['m', 'd', 'Y'], ['Y', 'm', 'd']];
    let (mut parts, mut rest) = ([("", ""); 3], text);
    for (word, gap) in &mut parts {
        let is_number = rest.starts_with(|it: char| it.is_ascii_digit());
        let ends_word = |it: char| if is_number { !it.is_ascii_digit() } else { !it.is_ascii_alphabetic() };
        (*word, rest) = rest.split_at(rest.find(ends_word).unwrap_or(rest.len()));
        (*gap, rest) = rest.split_at(rest.find(|it| !" ,-./".contains(it)).unwrap_or(rest.len()));
    }
    let ends_there = rest.is_empty() || rest.contains(':');
    parts[2].1 = "";
    let format = |order: [char; 3]| {
        let specifier = |(word, _): (&str, &str), unit| match (unit, is_digits(word), word.len()) {
            ('d', true, 1 | 2) => Some("%d"),
            ('m', true, 1 | 2) => Some("%m"),
            ('m', false, 3) => Some("%b"),
            ('m', false, 4..=9) => Some("%B"),
            ('Y', true, 4) => Some("%Y"),
            // `1.2.23` is rather a version.
            ('Y', true, 2) if order[0] != 'Y' && (parts[0].1 != "." || text.len() >= 8) => Some("%y"),
            _ => None,
        };
        let [first, second, third] = [0, 1, 2].map(|at| specifier(parts[at], order[at]));
        let format = [first?, parts[0].1, second?, parts[1].1, third?].concat();
        (ends_there && NaiveDate::parse_and_remainder(text, &format).is_ok()).then_some(format)
    };
    ORDERS.into_iter().filter_map(format).collect()
}
