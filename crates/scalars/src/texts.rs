//! Parts of texts, and their normal forms.

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Int64Type},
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

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new(SIGNED_SUBSTRING, &[Text, Integer, Integer], |_| DataType::Utf8, |it| parts(it, substring))
        .optional(1)
        .cheap(),
    Scalar::new(TEXT_SLICE, &[Text, Integer, Integer], |_| DataType::Utf8, |it| parts(it, slice)).cheap(),
    Scalar::new("string_split", &[Text, Text], list_of_texts, string_split).cheap(),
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

fn unless_ascii(arguments: &Arguments, change: impl Fn(&str, &mut String)) -> Result<ArrayRef> {
    let texts = arguments[0].texts();
    arguments.texts(|row, result| {
        Ok(texts(row).map(|text| if text.is_ascii() { result.push_str(text) } else { change(text, result) }))
    })
}

fn strip_accents(text: &str, result: &mut String) {
    result.extend(text.nfd().filter(|letter| letter.is_ascii() || !is_combining_mark(*letter)).nfc());
}
