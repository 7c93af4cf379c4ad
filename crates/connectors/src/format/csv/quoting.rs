//! Checks that a quoted field ends with its closing quote.
//!
//! The parser would go on with the field instead. Then a quote that was left open is closed by the next one in the file,
//! and all the rows between the two become one text.

/// Where in a field the bytes so far have ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Quoting {
    FieldStart,
    /// In a field that does not begin with a quote, where a quote is a character like any other.
    Unquoted,
    Quoted,
    /// After a quote in a quoted field, which either ends the field or is the first of a pair.
    AfterQuote,
}

impl Quoting {
    /// The state after these bytes, or the position of the first that may not follow a closing quote.
    pub fn after(self, bytes: &[u8]) -> Result<Self, usize> {
        let is_plain = self != Self::AfterQuote && !bytes.contains(&b'"');
        // Without any quote, only the last byte matters.
        let first = if is_plain { bytes.len().saturating_sub(1) } else { 0 };
        (first..bytes.len()).try_fold(self, |state, at| state.after_byte(bytes[at]).ok_or(at))
    }

    fn after_byte(self, byte: u8) -> Option<Self> {
        Some(match (self, byte) {
            (Self::Quoted, b'"') => Self::AfterQuote,
            (Self::Quoted, _) | (Self::FieldStart | Self::AfterQuote, b'"') => Self::Quoted,
            (_, b',' | b'\r' | b'\n') => Self::FieldStart,
            (Self::AfterQuote, _) => return None,
            (Self::FieldStart | Self::Unquoted, _) => Self::Unquoted,
        })
    }
}
