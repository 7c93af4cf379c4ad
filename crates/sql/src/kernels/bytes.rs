//! Casts between bytes and texts. As in DuckDB, a byte that is no plain character of ASCII is written `\xAA`. Arrow would go by UTF-8.
//! A text may also have other characters, which DuckDB refuses. Those are UTF-8, as in PostgreSQL.

use std::{fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, StringArray},
    datatypes::DataType,
    error::ArrowError,
};
use datafusion_common::Result;

use super::Kernel;

/// Whether [`escaping`] is for these two types.
pub fn needs_escapes(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Binary, DataType::Utf8) | (DataType::Utf8, DataType::Binary))
}

/// For the leaves that are bytes and are `wanted` as texts, or the reverse.
pub fn escaping(wanted: &DataType, is_try: bool) -> Kernel {
    match is_try {
        true => Kernel::of_leaves("try_escapes", wanted, |values, _| convert(values, true)),
        false => Kernel::of_leaves("escapes", wanted, |values, _| convert(values, false)),
    }
}

fn convert(values: &ArrayRef, is_try: bool) -> Result<ArrayRef> {
    let Some(texts) = values.as_string_opt::<i32>() else {
        return Ok(Arc::new(StringArray::from_iter(values.as_binary::<i32>().iter().map(|it| it.map(escaped)))));
    };
    let read = |text: &str| match unescaped(text.as_bytes()) {
        None if !is_try => Err(ArrowError::CastError(format!(
            "Cannot cast string '{text}' to a BLOB, in which a backslash begins a byte such as `\\xAA`; \
             `arrow_cast(text, 'Binary')` gives its UTF-8"
        ))),
        bytes => Ok(bytes),
    };
    Ok(Arc::new(texts.iter().map(|text| text.map_or(Ok(None), read)).collect::<Result<BinaryArray, _>>()?))
}

fn escaped(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for &byte in bytes {
        match byte {
            b' '..=b'~' if !b"\\'\"".contains(&byte) => text.push(byte.into()),
            _ => _ = write!(text, "\\x{byte:02X}"),
        }
    }
    text
}

fn unescaped(mut text: &[u8]) -> Option<Vec<u8>> {
    let (mut bytes, digit) = (Vec::with_capacity(text.len()), |it: &u8| Some(char::from(*it).to_digit(16)? as u8));
    loop {
        let byte;
        (byte, text) = match text {
            [] => return Some(bytes),
            [b'\\', b'x', high, low, rest @ ..] => (digit(high)? << 4 | digit(low)?, rest),
            [b'\\', ..] => return None,
            [byte, rest @ ..] => (*byte, rest),
        };
        bytes.push(byte);
    }
}
