//! Finds a file's delimiter and decimal mark from its first lines. Every reader of the file comes to the same result.

use super::{numbers::Decimals, records::Records, text::Text};

/// So many rows must have as many fields as the header.
const ROWS_FOR_DELIMITER: usize = 20;
const ROWS_FOR_DECIMALS: usize = 1000;

/// Of the signs that divide the header, the one that divides the first rows alike, and else into most fields.
pub(super) fn delimiter(text: &Text) -> Option<u8> {
    let merit = |delimiter: u8| {
        let mut records = Records::new(text.sample(), delimiter);
        let mut next_width = || loop {
            records.advance(u64::MAX).ok().filter(|&is_there| is_there)?;
            if !records.is_blank_from(0) {
                return Some(records.width());
            }
        };
        let width = next_width().filter(|&width| width > 1)?;
        let is_even = std::iter::from_fn(next_width).take(ROWS_FOR_DELIMITER).all(|other| other == width);
        // A bar often divides a list inside one field.
        Some((is_even, delimiter != b'|', width, delimiter == b',', delimiter))
    };
    b",;\t|".iter().filter_map(|&sign| merit(sign)).max().map(|(.., delimiter)| delimiter)
}

/// Where commas divide the fields, the decimal mark is a point. Semicolons are used with either mark, and other
/// delimiters mostly with a point.
pub(super) fn decimals(text: &Text, delimiter: u8) -> Decimals {
    if delimiter == b',' {
        return Decimals::Plain;
    }
    let (mut records, mut has_point, mut has_comma) = (Records::new(text.sample(), delimiter), false, false);
    for _ in 0..ROWS_FOR_DECIMALS {
        let Ok(true) = records.advance(u64::MAX) else { break };
        for mark in records.fields().into_iter().flatten().filter_map(|field| Decimals::shown_by(field.trim())) {
            *if mark == b'.' { &mut has_point } else { &mut has_comma } = true;
        }
    }
    match (has_point, has_comma) {
        (true, false) => Decimals::Shown(Some(b'.')),
        (false, true) => Decimals::Shown(Some(b',')),
        _ if delimiter == b';' => Decimals::Shown(None),
        _ => Decimals::Plain,
    }
}
