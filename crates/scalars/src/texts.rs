//! Parts of texts, and their normal forms.

use std::fmt::Write;

use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::cast,
    datatypes::{DataType, Int64Type, UInt64Type},
};
use datafusion_common::Result;
use memchr::memmem::Finder;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use crate::{
    arguments::{Arguments, known},
    function::{Kind::*, Scalar, list_of_texts},
};

/// `substr`, whose start may count from the end, and whose length may go backwards.
pub const SIGNED_SUBSTRING: &str = "signed substr";
/// `text[first:last]`.
pub const TEXT_SLICE: &str = "slice of text";
/// `hex` in small letters, as a digest is written.
pub const LOWER_HEX: &str = "lower hex";
/// Whether a list has items, and all are NULL.
pub const HAS_ONLY_NULLS: &str = "has only nulls";

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new(SIGNED_SUBSTRING, &[Text, Integer, Integer], |_| DataType::Utf8, |it| parts(it, substring))
        .optional(1)
        .cheap(),
    Scalar::new(TEXT_SLICE, &[Text, Integer, Integer], |_| DataType::Utf8, |it| parts(it, slice)).cheap(),
    Scalar::new("string_split", &[Text, Text], list_of_texts, string_split).cheap(),
    Scalar::new("hex", &[Bits], |_| DataType::Utf8, |it| hex(it, b"0123456789ABCDEF")).cheap(),
    Scalar::new(LOWER_HEX, &[Bits], |_| DataType::Utf8, |it| hex(it, b"0123456789abcdef")).cheap(),
    Scalar::new(HAS_ONLY_NULLS, &[Any], |_| DataType::Boolean, has_only_nulls).cheap(),
    Scalar::new("strip_accents", &[Text], |_| DataType::Utf8, |it| unless_ascii(it, strip_accents)).cheap(),
    Scalar::new("nfc_normalize", &[Text], |_| DataType::Utf8, |it| unless_ascii(it, |text, to| to.extend(text.nfc())))
        .cheap(),
];

/// `bounds` makes the places of the first character and after the last, from two numbers and the count of characters.
fn parts(arguments: &Arguments, bounds: impl Fn(i64, i64, i64) -> (i64, i64)) -> Result<ArrayRef> {
    let (texts, firsts) = (arguments[0].texts(), arguments[1].values::<Int64Type>());
    let seconds = arguments.all.get(2).map(|it| it.values::<Int64Type>());
    arguments.texts(|row, result| {
        let (text, first, second) =
            (known!(texts(row)), known!(firsts(row)), known!(seconds.map_or(Some(i64::MAX), |it| it(row))));
        let letters = if text.is_ascii() { text.len() } else { text.chars().count() };
        let (start, end) = bounds(first, second, letters as i64);
        let offset = |place: i64| match place.clamp(0, letters as i64) as usize {
            place if letters == text.len() => place,
            place => text.char_indices().nth(place).map_or(text.len(), |(offset, _)| offset),
        };
        result.push_str(&text[offset(start)..offset(end.max(start))]);
        Ok(Some(()))
    })
}

fn substring(first: i64, length: i64, letters: i64) -> (i64, i64) {
    let start = if first < 0 { letters + first } else { first - 1 };
    let other = start.saturating_add(length);
    (start.min(other), start.max(other))
}

fn slice(first: i64, last: i64, letters: i64) -> (i64, i64) {
    (if first < 0 { letters + first } else { first - 1 }, if last < 0 { letters + last + 1 } else { last })
}

/// An empty separator gives each character, and NULL the whole text.
fn string_split(arguments: &Arguments) -> Result<ArrayRef> {
    let texts = arguments[0].texts();
    let mut finders = arguments.patterns(&[1], arguments[1].texts(), |separator| Ok(Finder::new(separator)))?;
    arguments.lists(|row, items| {
        let (text, mut start) = (known!(texts(row)), 0);
        match finders.of(row)? {
            Some(finder) if finder.needle().is_empty() && text.is_empty() => return Ok(Some(())),
            Some(finder) if finder.needle().is_empty() => {
                for (end, _) in text.char_indices().skip(1) {
                    items.append_value(&text[std::mem::replace(&mut start, end)..end]);
                }
            }
            Some(finder) => {
                while let Some(length) = finder.find(&text.as_bytes()[start..]) {
                    items.append_value(&text[start..start + length]);
                    start += length + finder.needle().len();
                }
            }
            None => {}
        }
        items.append_value(&text[start..]);
        Ok(Some(()))
    })
}

/// An integer has no leading zeros, and a negative one has all 64 bits.
fn hex(arguments: &Arguments, digits: &[u8; 16]) -> Result<ArrayRef> {
    let value = &arguments[0];
    let of_integers = |integers: &dyn Fn(usize) -> Option<u64>| {
        arguments.texts(|row, result| Ok(integers(row).and_then(|integer| write!(result, "{integer:X}").ok())))
    };
    match value.array.data_type() {
        DataType::Int64 => of_integers(&|row| value.values::<Int64Type>()(row).map(i64::cast_unsigned)),
        DataType::UInt64 => of_integers(&value.values::<UInt64Type>()),
        _ => {
            let bytes = cast(&value.array, &DataType::Binary)?;
            let bytes = bytes.as_binary::<i32>();
            arguments.texts(|row, result| {
                let own = known!(bytes.is_valid(value.place(row)).then(|| bytes.value(value.place(row))));
                let halves = own.iter().flat_map(|byte| [byte >> 4, byte & 15]);
                result.extend(halves.map(|half| char::from(digits[usize::from(half)])));
                Ok(Some(()))
            })
        }
    }
}

fn has_only_nulls(arguments: &Arguments) -> Result<ArrayRef> {
    let Some(lists) = arguments[0].array.as_list_opt::<i32>() else { return arguments.flags(|_| Ok(Some(false))) };
    let nulls = lists.values().logical_nulls();
    arguments.flags(|row| {
        let (place, offsets) = (arguments[0].place(row), lists.value_offsets());
        let mut items = offsets[place] as usize..offsets[place + 1] as usize;
        Ok(Some(nulls.as_ref().is_some_and(|nulls| !items.is_empty() && items.all(|item| nulls.is_null(item)))))
    })
}

fn unless_ascii(arguments: &Arguments, change: impl Fn(&str, &mut String)) -> Result<ArrayRef> {
    let texts = arguments[0].texts();
    arguments.texts(|row, result| {
        Ok(texts(row).map(|text| if text.is_ascii() { result.push_str(text) } else { change(text, result) }))
    })
}

fn strip_accents(text: &str, result: &mut String) {
    result.extend(text.nfd().filter(|letter| letter.is_ascii() || !is_combining_mark(*letter)).nfc());
}
