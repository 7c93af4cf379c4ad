//! Formats of dates and times. One without `%` is PostgreSQL's, such as `YYYY-MM`, which DataFusion would only copy.

use std::sync::Arc;

use arrow::array::{AsArray, StringArray};
use datafusion_common::DataFusionError;

use super::Kernel;

/// Each pattern stands before those that it begins with. The case of these makes no difference.
const NUMBERS: [(&str, &str); 17] = [
    ("YYYY", "Y"),
    ("IYYY", "G"),
    ("YY", "y"),
    ("MM", "m"),
    ("DDD", "j"),
    ("DD", "d"),
    ("HH24", "H"),
    ("HH12", "I"),
    ("HH", "I"),
    ("MI", "M"),
    ("SS", "S"),
    ("MS", "3f"),
    ("US", "6f"),
    ("FF6", "6f"),
    ("IW", "V"),
    ("ID", "u"),
    ("Q", "q"),
];
/// Written in another case, or without `FM`, these ask for capitals or for padding, which only reading can ignore.
const WORDS: [(&str, &str); 8] =
    [("FMMonth", "B"), ("Mon", "b"), ("FMDay", "A"), ("Dy", "a"), ("AM", "p"), ("PM", "p"), ("am", "P"), ("pm", "P")];

/// [`as_strftime`] for each row.
pub fn strftime_formats(is_read: bool) -> Kernel {
    Kernel::new(if is_read { "format_to_read" } else { "format_to_write" }, None, move |arguments| {
        let formats =
            arguments[0].as_string::<i32>().iter().map(|it| it.map(|it| as_strftime(it, is_read)).transpose());
        Ok(Arc::new(formats.collect::<Result<StringArray, _>>().map_err(DataFusionError::Execution)?))
    })
}

/// The format with `%` that means the same, for a text that is read or one that is written.
pub fn as_strftime(format: &str, is_read: bool) -> Result<String, String> {
    if format.contains('%') {
        return Ok(format.into());
    }
    let (mut result, mut rest, mut used) = (String::new(), format, vec![]);
    while let Some(next) = rest.chars().next() {
        // Spark's `yyyy-MM-dd HH:mm` has the month twice, and `SSSS` is not twice the second.
        if let Some((flag, code, after)) = pattern(rest, is_read).filter(|(_, code, _)| !used.contains(code)) {
            result.extend(["%", flag, code]);
            used.push(code);
            rest = after;
        } else if let Some((quoted, after)) = rest.strip_prefix('"').and_then(|it| it.split_once('"')) {
            result += quoted;
            rest = after;
        } else if next.is_ascii_alphabetic() {
            let shown = |text: &str| String::from_iter(text.chars().take(40));
            return Err(format!(
                "the format '{}' has an unknown or repeated pattern at '{}'; write it with %, as in '%Y-%m-%d %H:%M:%S' or '%B %-d'",
                shown(format),
                shown(rest)
            ));
        } else {
            result.push(next);
            rest = &rest[next.len_utf8()..];
        }
    }
    Ok(result)
}

/// The flag and the code for the pattern that `text` begins with, and what follows it.
fn pattern(text: &str, is_read: bool) -> Option<(&'static str, &'static str, &str)> {
    fn after<'a>(text: &'a str, start: &str) -> Option<&'a str> {
        text.split_at_checked(start.len()).filter(|(own, _)| own.eq_ignore_ascii_case(start)).map(|(_, rest)| rest)
    }
    let (flag, bare) = after(text, "FM").map_or(("", text), |bare| ("-", bare));
    let number = NUMBERS.iter().find_map(|&(name, code)| {
        Some((flag, code, after(bare, name)?)).filter(|_| flag.is_empty() || code.len() == 1)
    });
    number.or_else(|| {
        WORDS.iter().find_map(|&(name, code)| {
            Some((
                "",
                code,
                if is_read { after(bare, name.trim_start_matches("FM")) } else { text.strip_prefix(name) }?,
            ))
        })
    })
}
