//! The two kinds of value that PostgreSQL has no type for: its texts hold no U+0000, and its times end at microseconds.
//!
//! To wait would let one such value hold up all of a run's later rows. So the nearest value is delivered, and the status counts it.
//! Only release 0.1 has saved versions with U+0000: it is now an error of the iteration.

use std::borrow::Cow;

use super::rows::values_of;

/// The digits after the point that PostgreSQL keeps of a second.
const KEPT_DIGITS: usize = 6;

/// These lines of a `COPY`, with U+FFFD for each U+0000.
pub fn without_nul(lines: &[u8]) -> Cow<'_, [u8]> {
    if !lines.contains(&0) {
        return lines.into();
    }
    String::from_utf8_lossy(lines).replace('\0', "\u{fffd}").into_bytes().into()
}

/// How many values in these lines do not arrive as they are. The sink's columns at the `rounded` positions lose their nanoseconds.
pub fn count_adjusted(lines: &[u8], rounded: &[usize]) -> u64 {
    let is_too_fine =
        |fraction: &str| fraction.bytes().take_while(u8::is_ascii_digit).skip(KEPT_DIGITS).any(|digit| digit != b'0');
    let times = rounded.iter().flat_map(|&position| values_of(lines, position));
    let texts = lines.split(|byte| matches!(byte, b'\t' | b'\n')).filter(|field| field.contains(&0));
    (times.filter(|time| time.split('.').skip(1).any(is_too_fine)).count() + texts.count()) as u64
}
