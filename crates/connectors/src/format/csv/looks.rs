//! What a person would take a field for. No value is read by this: it only decides what is doubted, and what is advised.

use super::{
    dates::{is_other_date, is_period, likely_formats, time_of_day},
    numbers::{Decimals, is_digits, undecorated, with_mark},
};

/// No number or date is longer.
const MOST_BYTES: usize = 48;
/// What people and programs write for a missing value, besides the errors of spreadsheets.
const PLACEHOLDERS: [&str; 16] =
    ["na", "n/a", "n.a.", "<na>", "nan", "nat", "null", "(null)", "none", "nil", "\\n", "-", "--", "–", ".", "?"];
pub(super) const EITHER_DECIMAL: &str = r#"`csv: {decimal: ","}` or `csv: {decimal: "."}`"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Look {
    /// `#N/A`
    Placeholder,
    /// `($1,250.50)`
    Number,
    /// `12.5 %`, `about 80`
    Quantity,
    Date,
    Time,
    /// `01234`
    ZeroPadded,
    /// `V70.0`, `+4420794600`
    Code,
    Words,
}

impl Look {
    pub fn of(text: &str) -> Self {
        // JavaScript names a moment's zone once more.
        let moment = text.strip_suffix(')').and_then(|it| it.split_once(" (")).filter(|it| it.0.contains(" GMT"));
        let text = moment.map_or(text, |(moment, _)| moment);
        let is_error = text.starts_with('#') && (text.ends_with(['!', '?', '#']) || ["#N/A", "#NV"].contains(&text));
        if text.len() > MOST_BYTES {
            return Self::Words;
        } else if is_error || PLACEHOLDERS.iter().any(|it| it.eq_ignore_ascii_case(text)) {
            return Self::Placeholder;
        } else if !text.contains(char::is_numeric) {
            return Self::Words;
        }
        let (bare, core) = (undecorated(text).1, text.trim_matches(|it: char| !it.is_numeric()));
        let is_one_word = !text.contains(char::is_whitespace);
        if is_address(text) {
            Self::Code
        } else if is_number(bare) {
            match bare.as_bytes() {
                [b'0', ..] if is_period(text) => Self::Date,
                [b'0', b'0'..=b'9', ..] => Self::ZeroPadded,
                // A telephone number, or an id that no type holds.
                _ if is_digits(bare) && bare.len() > if text.starts_with('+') { 6 } else { 38 } => Self::Code,
                _ => Self::Number,
            }
        } else if !likely_formats(text).is_empty() {
            Self::Date
        } else if time_of_day(text).is_some() {
            Self::Time
        } else if is_other_date(text) {
            Self::Date
        } else if is_in_lakhs(bare) || ((is_number(core) || is_in_lakhs(core)) && is_unit(&text.replacen(core, "", 1)))
        {
            Self::Quantity
        } else if is_one_word && text.is_ascii() {
            Self::Code
        } else {
            Self::Words
        }
    }
}

pub(super) fn is_number(text: &str) -> bool {
    with_mark(text, b'.').or(with_mark(text, b',')).is_some()
}

/// As India writes `1,25,000.50`.
fn is_in_lakhs(text: &str) -> bool {
    text.rsplit_once(',').is_some_and(|(front, rest)| {
        let is_pair =
            |(at, group): (usize, &str)| is_digits(group) && (group.len() == 2 || (at, group.len()) == (0, 1));
        front.split(',').enumerate().all(is_pair) && with_mark(rest, b'.').is_some_and(|(whole, _)| whole.len() == 3)
    })
}

/// `192.168.100.200` is also a number with points between its thousands.
pub(super) fn is_address(text: &str) -> bool {
    text.parse::<std::net::Ipv4Addr>().is_ok()
}

/// Not every word will do, or `Region 7` would be a quantity.
fn is_unit(text: &str) -> bool {
    let units = "% USD EUR GBP CHF CAD AUD JPY SEK NOK DKK ISK PLN CZK HUF RON BGN TRY RUB UAH INR PKR CNY RMB HKD TWD SGD KRW \
                 THB MYR IDR PHP VND NZD ZAR NGN KES EGP AED SAR ILS BRL MXN ARS CLP COP R$ US$ A$ C$ HK$ NZ$ S$ Rs Fr kr zł Kč Ft \
                 lei 円 元 mg g kg lb lbs mm cm m km mi ml l ms s min h day days years";
    let text = text.trim_matches([' ', '\u{a0}', '-', '.', '(', ')']);
    units.split(' ').any(|unit| unit == text)
}

/// The option under which this field would be read as what it seems to be.
pub(super) fn advice(column: &str, text: &str) -> String {
    let bare = undecorated(text).1;
    let decimal = match Decimals::shown_by(bare) {
        Some(mark) => format!("`csv: {{decimal: \"{}\"}}`", char::from(mark)),
        None => EITHER_DECIMAL.into(),
    };
    let declared = |data_type: &str| format!("`columns: {{{column}: {data_type}}}`");
    match Look::of(text) {
        Look::Number | Look::ZeroPadded if is_digits(bare) => declared("DOUBLE"),
        Look::Number if Decimals::shown_by(bare).is_some() && bare.parse::<f64>().is_ok() => declared("DOUBLE"),
        Look::Number if bare == text.trim_start_matches('-') => decimal,
        Look::Number | Look::ZeroPadded => format!("{} and {decimal}", declared("DOUBLE")),
        Look::Quantity => format!("{}, and take the unit off in a step", declared("VARCHAR")),
        Look::Time => declared("TIME"),
        Look::Date if likely_formats(text) == ["%Y-%m-%d"] => format!("{}, and cast it in a step", declared("VARCHAR")),
        Look::Date if likely_formats(text).is_empty() => {
            "its `date_format` under `csv` if it has a day, or else convert it in a step".into()
        }
        Look::Date => {
            Vec::from_iter(likely_formats(text).iter().map(|it| format!("`csv: {{date_format: {it:?}}}`"))).join(" or ")
        }
        Look::Placeholder | Look::Code | Look::Words => format!("`csv: {{nulls: [{text:?}]}}`"),
    }
}
