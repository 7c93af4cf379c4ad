//! How one file writes NULLs, numbers and dates. The parsers in [`super::values`] only see their plain forms.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use baton_types::CsvOptions;

use super::{dates::DateFormat, numbers::Decimals, values::Candidates};

#[derive(Clone, Default)]
pub(super) struct Notation {
    pub decimals: Decimals,
    dates: Option<DateFormat>,
    nulls: Vec<String>,
    /// Whether a space follows each delimiter.
    is_padded: bool,
    /// Whether commas divide the fields, and no `decimal` is given.
    pub is_between_commas: bool,
}

impl Notation {
    pub fn new(options: &CsvOptions, decimals: Decimals, is_padded: bool) -> Self {
        let dates = options.date_format.as_deref().map(DateFormat::new);
        Self { decimals, dates, nulls: options.nulls.clone(), is_padded, is_between_commas: false }
    }

    pub fn without_file(options: &CsvOptions, column: &str) -> Self {
        let common = Self::new(options, options.decimal.map_or(Decimals::Plain, Decimals::Given), false);
        common.of_column(options, column).unwrap_or(common)
    }

    /// That of a column which has `nulls` of its own.
    pub fn of_column(&self, options: &CsvOptions, column: &str) -> Option<Self> {
        let own = options.own_nulls(column);
        (!own.is_empty()).then(|| Self { nulls: [&self.nulls, own].concat(), ..self.clone() })
    }

    #[inline]
    pub fn unpadded<'a>(&self, field: &'a str) -> &'a str {
        if !self.is_padded || !field.starts_with(' ') {
            return field;
        }
        let text = field.trim_start_matches(' ');
        text.strip_prefix('"').and_then(|it| it.strip_suffix('"')).filter(|it| !it.contains('"')).unwrap_or(text)
    }

    /// A field's text. That of a NULL is empty.
    #[inline]
    pub fn text<'a>(&self, field: &'a str) -> &'a str {
        let text = self.unpadded(field);
        if self.nulls.iter().any(|null| null == text.trim()) { "" } else { text }
    }

    /// The types that a text fits, and its plain form if it is a number.
    #[inline]
    pub fn fitting<'a>(&self, text: &'a str) -> (Candidates, Option<Cow<'a, str>>) {
        let plain = self.decimals.plain(text);
        let types = plain.as_deref().map_or_else(|| Candidates::of(text).without_numbers(), Candidates::of);
        let date = self.dates.as_ref().and_then(|format| format.plain(text));
        (date.map_or(types, |date| types.union(Candidates::of(&date))), plain.filter(|_| types.has_number()))
    }

    pub fn is_in_format(&self, text: &str) -> bool {
        self.dates.as_ref().is_some_and(|format| format.plain(text).is_some())
    }

    /// Whether the `date_format` makes it a day of the years 1900 to 2099.
    pub fn is_likely_date(&self, text: &str) -> bool {
        let date = self.dates.as_ref().and_then(|format| format.plain(text));
        date.is_some_and(|date| date.starts_with("19") || date.starts_with("20"))
    }

    /// A field in the plain form of its column's type, or `None` if it is no such value. The column may have its own `dates`.
    #[inline]
    pub fn plain<'a>(
        &self,
        field: &'a str,
        data_type: &DataType,
        is_lenient: bool,
        dates: Option<&DateFormat>,
    ) -> Option<Cow<'a, str>> {
        if matches!(data_type, DataType::Utf8) {
            return Some(self.text(field).into());
        }
        let text = self.text(field).trim();
        match data_type {
            _ if text.is_empty() => Some(text.into()),
            DataType::Date32 | DataType::Timestamp(..) => {
                let plain =
                    dates.or(self.dates.as_ref()).and_then(|format| format.plain(text)).map_or(text.into(), Cow::Owned);
                // Many programs have no other way to write a date than as its midnight.
                let is_midnight = |time: &str| time.len() > 1 && time.bytes().all(|byte| b" T0:.".contains(&byte));
                Some(match plain.split_at_checked("2024-01-01".len()) {
                    Some((day, time)) if is_lenient && *data_type == DataType::Date32 && is_midnight(time) => {
                        day.to_owned().into()
                    }
                    _ => plain,
                })
            }
            DataType::Boolean if is_lenient => Some(Cow::Borrowed(match &*text.to_ascii_lowercase() {
                "y" | "yes" | "1" => "true",
                "n" | "no" | "0" => "false",
                _ => text,
            })),
            _ if !data_type.is_numeric() => Some(text.into()),
            _ if is_lenient => self.decimals.declared(text).filter(|plain| !plain.is_empty()),
            _ => self.decimals.plain(text),
        }
    }
}
