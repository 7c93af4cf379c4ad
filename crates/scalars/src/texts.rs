//! Splitting texts, and their normal forms.

use arrow::{array::ArrayRef, datatypes::DataType};
use datafusion_common::Result;
use memchr::memmem::Finder;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use crate::{
    arguments::{Arguments, known},
    function::{Kind::*, Scalar, list_of_texts},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("string_split", &[Text, Text], list_of_texts, string_split).cheap(),
    Scalar::new("strip_accents", &[Text], |_| DataType::Utf8, |it| unless_ascii(it, strip_accents)).cheap(),
    Scalar::new("nfc_normalize", &[Text], |_| DataType::Utf8, |it| unless_ascii(it, |text, to| to.extend(text.nfc())))
        .cheap(),
];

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
