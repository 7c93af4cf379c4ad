//! A workflow's parameters: their types, and the settings that override their defaults.

use baton_protocol::params::{Param, Params};
use chrono::NaiveDate;

use crate::sql_error::suggest;

/// A value is copied into the plan wherever it is named.
pub const MAX_TEXT_BYTES: usize = 16 << 10;

/// Every parameter with the value that a run is to have, or what is wrong with one of the `settings`. A setting that is a
/// text is read as its default's type, because a command line has nothing else.
pub fn with_settings(defaults: &Params, settings: &Params) -> Result<Params, String> {
    let mut params = defaults.clone();
    for (name, setting) in settings {
        let Some(param) = params.get_mut(name) else {
            let hint = match defaults.is_empty() {
                true => "give it a default under `params`".into(),
                false => suggest(&format!("{name:.128}"), "parameters", defaults.keys().map(String::as_str)),
            };
            return Err(format!("the workflow has no parameter `{name:.128}`; {hint}"));
        };
        let text = setting.to_string();
        let (value, wanted) = match param {
            Param::Boolean(_) => (boolean(&text), "a BOOLEAN: true or false"),
            Param::Integer(_) => {
                (integer(&text), "a BIGINT; to allow a fraction, write the default with one, as in 1.0")
            }
            Param::Double(_) => (double(&text), "a DOUBLE, such as 0.5"),
            Param::Date(_) => (date(&text), "a DATE, such as 2024-02-29"),
            Param::Text(_) => {
                let fits = matches!(setting, Param::Text(_)) && text.len() <= MAX_TEXT_BYTES;
                (fits.then(|| setting.clone()), "a text, of at most 16 KiB")
            }
        };
        *param = value.ok_or_else(|| format!("the parameter `{name}` cannot be `{text:.60}`: it is {wanted}"))?;
    }
    Ok(params)
}

/// A default that is written without quotes. It is `None` if it looks like a number or a date, but its type cannot hold it.
pub fn unquoted(text: &str) -> Option<Param> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text).as_bytes();
    match unsigned {
        // A code such as 01234 would lose its zero.
        [b'0', b'0'..=b'9', ..] if date(text).is_none() => Some(Param::Text(text.into())),
        [_, ..] if unsigned.iter().all(u8::is_ascii_digit) => integer(text),
        [b'0'..=b'9' | b'.', ..] if text.parse::<f64>().is_ok() => double(text),
        [b'0'..=b'9', _, _, _, b'-', _, _, b'-', _, _] => date(text),
        _ => boolean(text).or_else(|| Some(Param::Text(text.into()))),
    }
}

fn boolean(text: &str) -> Option<Param> {
    text.to_ascii_lowercase().parse().ok().map(Param::Boolean)
}

fn integer(text: &str) -> Option<Param> {
    text.parse().ok().map(Param::Integer)
}

fn double(text: &str) -> Option<Param> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).map(Param::Double)
}

fn date(text: &str) -> Option<Param> {
    text.parse::<NaiveDate>().ok().filter(|date| date.to_string() == text).map(|_| Param::Date(text.into()))
}
