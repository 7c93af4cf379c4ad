//! Values as text. Every value has one: use this, and not Arrow's formatter, which panics on some timestamps.

use std::{fmt::Write, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, StringArray},
    datatypes::Field,
    error::ArrowError,
    util::display::{ArrayFormatter, ArrayFormatterFactory, DisplayIndex, FormatOptions, FormatResult},
};

use crate::temporal::Temporal;

/// Whom a text is for. The two differ in dates, times and durations, and in the quotes inside a nested value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// ISO 8601, for people and for JSON.
    Iso,
    /// What PostgreSQL reads.
    Postgres,
}

/// Formats the values of `array`, and a NULL as `NULL`.
pub fn formatter(array: &dyn Array, style: Style) -> Result<ArrayFormatter<'_>, ArrowError> {
    // What is inside a list or a struct is shown, and not parsed, so it is always in ISO 8601.
    const OPTIONS: FormatOptions = FormatOptions::new().with_null("NULL").with_formatter_factory(Some(&Style::Iso));
    const QUOTING: FormatOptions =
        FormatOptions::new().with_null("NULL").with_formatter_factory(Some(&Quoting(|_| true)));
    match style.create_array_formatter(array, &OPTIONS, None)? {
        Some(formatter) => Ok(formatter),
        None if style == Style::Postgres && array.data_type().is_nested() => ArrayFormatter::try_new(array, &QUOTING),
        None => ArrayFormatter::try_new(array, &OPTIONS),
    }
}

/// Like [`Style::Iso`], but a text inside a nested value is quoted if it could not be read back otherwise.
pub fn reversible_formatter(array: &dyn Array) -> Result<ArrayFormatter<'_>, ArrowError> {
    fn is_ambiguous(text: &str) -> bool {
        let has_syntax = text.contains([',', '"', '[', ']', '{', '}']) || text.contains(": ");
        has_syntax || text.is_empty() || text.trim() != text || text.eq_ignore_ascii_case("NULL")
    }
    const OPTIONS: FormatOptions =
        FormatOptions::new().with_null("NULL").with_formatter_factory(Some(&Quoting(is_ambiguous)));
    if array.data_type().is_nested() { ArrayFormatter::try_new(array, &OPTIONS) } else { formatter(array, Style::Iso) }
}

/// What `CAST(... AS VARCHAR)` gives for dates and timestamps.
pub fn cast_to_text(array: &dyn Array) -> Result<ArrayRef, ArrowError> {
    let formatter = formatter(array, Style::Iso)?;
    let texts = (0..array.len()).map(|row| array.is_valid(row).then(|| formatter.value(row).to_string()));
    Ok(Arc::new(texts.collect::<StringArray>()))
}

impl ArrayFormatterFactory for Style {
    fn create_array_formatter<'a>(
        &self,
        array: &'a dyn Array,
        _options: &FormatOptions<'a>,
        _field: Option<&'a Field>,
    ) -> Result<Option<ArrayFormatter<'a>>, ArrowError> {
        Ok(Temporal::new(array, *self)?.map(|values| ArrayFormatter::new(Box::new(values), true)))
    }
}

/// Quotes those texts and bytes inside a nested value that pass its test. Two different values could otherwise have one text.
#[derive(Debug)]
struct Quoting(fn(&str) -> bool);

impl ArrayFormatterFactory for Quoting {
    fn create_array_formatter<'a>(
        &self,
        array: &'a dyn Array,
        options: &FormatOptions<'a>,
        field: Option<&'a Field>,
    ) -> Result<Option<ArrayFormatter<'a>>, ArrowError> {
        if !array.data_type().is_string() && !array.data_type().is_binary() {
            return Style::Iso.create_array_formatter(array, options, field);
        }
        Ok(Some(ArrayFormatter::new(Box::new(Quoted(array, formatter(array, Style::Iso)?, self.0)), true)))
    }
}

struct Quoted<'a>(&'a dyn Array, ArrayFormatter<'a>, fn(&str) -> bool);

impl DisplayIndex for Quoted<'_> {
    fn write(&self, row: usize, out: &mut dyn Write) -> FormatResult {
        let text = self.1.value(row).to_string();
        if self.0.is_null(row) || !self.2(&text) {
            return Ok(out.write_str(&text)?);
        }
        Ok(write!(out, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))?)
    }
}

#[cfg(test)]
mod tests {
    use arrow::{
        array::{Int64Array, StructArray},
        compute::cast,
        datatypes::DataType,
    };

    use super::*;

    fn array(data_type: &str, value: i64) -> ArrayRef {
        let data_type: DataType = data_type.parse().unwrap();
        let storage = if data_type.primitive_width() == Some(4) { DataType::Int32 } else { DataType::Int64 };
        let data = cast(&Int64Array::from(vec![value]), &storage).unwrap().to_data();
        arrow::array::make_array(data.into_builder().data_type(data_type).build().unwrap())
    }

    fn text(array: &dyn Array, style: Style) -> String {
        formatter(array, style).unwrap().value(0).to_string()
    }

    #[test]
    fn ordinary_values_read_as_arrow_has_them() {
        let zones = ["", ", \"UTC\"", ", \"America/New_York\"", ", \"+05:30\"", ", \"-00:30\""];
        let mut types = vec!["Date32".to_owned()];
        for unit in ["s", "ms", "µs", "ns"] {
            types.extend(zones.map(|zone| format!("Timestamp({unit}{zone})")));
            types.push(format!("Duration({unit})"));
        }
        for data_type in types {
            for value in [0, 1, -1, 1500, -86_400, 3_000_000, -3_000_000, 1_593_561_600, -70_000_000_000] {
                let array = array(&data_type, value);
                let options = FormatOptions::new().with_null("NULL");
                if let Ok(wanted) = ArrayFormatter::try_new(&array, &options).unwrap().value(0).try_to_string() {
                    assert_eq!(text(&array, Style::Iso), wanted, "{value} as {data_type}");
                }
            }
        }
    }

    #[test]
    fn extreme_values_have_a_text_too() {
        for (data_type, value, iso, postgres) in [
            ("Timestamp(s, \"+23:00\")", 8210266876799, "+262143-01-01T22:59:59+23:00", "262142-12-31T23:59:59Z"),
            ("Timestamp(s)", i64::MAX, "+292277026596-12-04T15:30:07", "292277026596-12-04T15:30:07"),
            ("Timestamp(s, \"UTC\")", i64::MIN, "-292277022657-01-27T08:29:52Z", "292277022658-01-27T08:29:52Z BC"),
            ("Date32", i32::MAX.into(), "+5881580-07-11", "5881580-07-11"),
            ("Date32", -719_163, "0000-12-31", "0001-12-31 BC"),
            ("Date64", -1, "1969-12-31", "1969-12-31"),
            ("Time64(µs)", 86_400_000_000, "24:00:00", "24:00:00"),
            ("Time32(ms)", -1, "-00:00:00.001", "-00:00:00.001"),
            ("Duration(ms)", i64::MIN, "-PT9223372036854775.808S", "-9223372036854775.808 seconds"),
        ] {
            let array = array(data_type, value);
            assert_eq!([text(&array, Style::Iso), text(&array, Style::Postgres)], [iso, postgres]);
            assert_eq!(text(&crate::parse_literal(iso, array.data_type()).unwrap(), Style::Iso), iso);
            let field = Arc::new(Field::new("x", array.data_type().clone(), true));
            assert_eq!(text(&StructArray::from(vec![(field, array)]), Style::Postgres), format!("{{x: {iso}}}"));
        }
    }
}
