//! Finds a file's delimiter from its first lines. Every reader of the file comes to the same result.

use super::{records::Records, text::Text};

/// So many rows must have as many fields as the header.
const ROWS_FOR_DELIMITER: usize = 20;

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
