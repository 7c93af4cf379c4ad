//! Text of bounded size, and text that is safe to show on a terminal or in a log.

use std::{
    borrow::Cow,
    fmt::{self, Write},
    ops::Deref,
};

use serde::{Deserialize, Deserializer, Serialize};

/// Stands for the middle of a text that was too long.
const GAP: &str = " [...] ";

/// A string that takes at most `BYTES` bytes, also as JSON, where one character can take six. Whatever it is made from
/// is [`cut`] to fit, and so is what it is deserialized from.
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
pub struct Text<const BYTES: usize>(String);

/// The name of a workflow or of its owner.
pub type Name = Text<128>;

/// A few sentences, such as why something waits or has failed.
pub type LongText = Text<2048>;

impl<const BYTES: usize> Text<BYTES> {
    /// The most bytes that it takes.
    pub const MAX_BYTES: usize = BYTES;

    /// Whether `text` would be kept whole. A text that identifies something must be refused if it would not.
    pub fn fits(text: &str) -> bool {
        matches!(cut(text, BYTES), Cow::Borrowed(_))
    }
}

impl<const BYTES: usize> From<&str> for Text<BYTES> {
    fn from(text: &str) -> Self {
        Self(cut(text, BYTES).into_owned())
    }
}

impl<const BYTES: usize> From<String> for Text<BYTES> {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl<const BYTES: usize> Deref for Text<BYTES> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl<const BYTES: usize> fmt::Display for Text<BYTES> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl<const BYTES: usize> fmt::Debug for Text<BYTES> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&self.0, f)
    }
}

impl<'de, const BYTES: usize> Deserialize<'de> for Text<BYTES> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::from)
    }
}

/// `text` in at most `bytes` bytes of JSON. The middle is left out, because an error that quotes a long value says
/// where it happened before the value, and what is wrong after it.
pub fn cut(text: &str, bytes: usize) -> Cow<'_, str> {
    if leading_bytes(text.chars(), bytes) == text.len() {
        return text.into();
    }
    let room = bytes.saturating_sub(GAP.len());
    let (head, tail) = (leading_bytes(text.chars(), room - room / 3), leading_bytes(text.chars().rev(), room / 3));
    format!("{}{GAP}{}", &text[..head], &text[text.len() - tail..]).into()
}

/// The length of as many of the characters as fit in `room` bytes of JSON.
fn leading_bytes(characters: impl Iterator<Item = char>, mut room: usize) -> usize {
    let take = |character: char| {
        room = room.checked_sub(match character {
            '"' | '\\' => 2,
            ..' ' => 6,
            _ => character.len_utf8(),
        })?;
        Some(character.len_utf8())
    };
    characters.map_while(take).sum()
}

/// `text` as one line that cannot steer a terminal. The escapes are JSON's, such as `\u001b`, so a line of JSON keeps
/// its value.
pub fn escape(text: &str) -> Cow<'_, str> {
    if !text.contains(steers_terminal) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\n' => escaped += "\\n",
            '\t' => escaped += "\\t",
            _ if steers_terminal(character) => _ = write!(escaped, "\\u{:04x}", character as u32),
            _ => escaped.push(character),
        }
    }
    escaped.into()
}

/// The C0 and C1 controls, Unicode's line and paragraph separators, and all that changes the direction of text.
fn steers_terminal(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ANY: &str = "[\\x00-\\xff\u{2028}-\u{202e}\u{2066}😀]{0,80}";

    proptest! {
        #[test]
        fn a_text_fits_as_json_and_is_not_cut_again(text in ANY) {
            let bounded = Text::<40>::from(text.as_str());
            let json = serde_json::to_string(&bounded).unwrap();
            prop_assert!(json.len() <= 40 + 2);
            prop_assert_eq!(Text::<40>::fits(&text), *bounded == text);
            prop_assert_eq!(serde_json::from_str::<Text<40>>(&json).unwrap(), bounded);
        }

        #[test]
        fn escaped_json_keeps_its_value(text in ANY) {
            let json = serde_json::to_string(&text).unwrap();
            prop_assert!(!escape(&json).contains(steers_terminal) && !escape(&text).contains(steers_terminal));
            prop_assert_eq!(serde_json::from_str::<String>(&escape(&json)).unwrap(), text);
        }
    }
}
