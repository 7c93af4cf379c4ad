//! Goes through a document once, and checks it on the way. `serde_json` accepts the same texts, and says what is wrong with others.
//!
//! Its own way past a value cannot stop at a part of that, so each step of a path would read the value again.

use std::borrow::Cow;

use serde::de::{Error, IgnoredAny};

/// Each method gives `None` for malformed JSON.
#[derive(Clone, Copy)]
pub(super) struct Scanner<'a> {
    text: &'a str,
    at: usize,
}

/// Gives `read` a scanner at the `document`'s value, which it must go past.
#[inline]
pub(super) fn scan<'a>(document: &'a str, read: impl FnOnce(&mut Scanner<'a>) -> Option<()>) -> serde_json::Result<()> {
    let mut scanner = Scanner { text: document, at: 0 };
    read(&mut scanner).filter(|()| scanner.peek().is_none()).ok_or_else(|| {
        serde_json::from_str::<IgnoredAny>(document).err().unwrap_or_else(|| Error::custom("a key has a bad escape"))
    })
}

impl<'a> Scanner<'a> {
    /// Calls `each` at the values of an object, with their keys, or at the items of an array. It must go past them. Other values
    /// have no children.
    #[inline]
    pub fn children(&mut self, mut each: impl FnMut(&mut Self, Option<&str>) -> Option<()>) -> Option<()> {
        let opening @ (b'{' | b'[') = self.peek()? else { return self.scalar() };
        self.at += 1;
        let mut has_more = !self.takes(closing(opening));
        while has_more {
            let key = if opening == b'{' { Some(unescaped(self.key()?)?) } else { None };
            each(self, key.as_deref())?;
            has_more = self.has_more(opening)?;
        }
        Some(())
    }

    /// Goes past the next value, and gives its text.
    #[inline]
    pub fn value(&mut self) -> Option<&'a str> {
        let (first, start) = (self.peek()?, self.at);
        if matches!(first, b'{' | b'[') { self.nested() } else { self.scalar() }?;
        self.text.get(start..self.at)
    }

    /// It has no recursion, as a document may be of any depth.
    fn nested(&mut self) -> Option<()> {
        // A bit says whether a level is an object. The innermost levels are in a word, whose first one is no level.
        let (mut levels, mut outer) = (1_u64, Vec::new());
        let innermost = |levels: u64| if levels & 1 == 1 { b'{' } else { b'[' };
        loop {
            let first = self.peek()?;
            let is_nested = matches!(first, b'{' | b'[');
            if is_nested {
                self.at += 1
            } else {
                self.scalar()?
            }
            if is_nested && !self.takes(closing(first)) {
                if levels >> 63 == 1 {
                    outer.push(std::mem::replace(&mut levels, 1));
                }
                levels = levels << 1 | u64::from(first == b'{');
            } else {
                loop {
                    if levels == 1 {
                        let Some(earlier) = outer.pop() else { return Some(()) };
                        levels = earlier;
                    }
                    if self.has_more(innermost(levels))? {
                        break;
                    }
                    levels >>= 1;
                }
            }
            if innermost(levels) == b'{' {
                self.key()?;
            }
        }
    }

    /// After a child.
    #[inline]
    fn has_more(&mut self, opening: u8) -> Option<bool> {
        let next = self.peek()?;
        self.at += 1;
        (next == b',' || next == closing(opening)).then_some(next == b',')
    }

    /// With its quotes, and whether it has an escape.
    #[inline]
    fn key(&mut self) -> Option<(&'a str, bool)> {
        let start = self.peek().filter(|&first| first == b'"').map(|_| self.at)?;
        let (has_escape, key) = (self.string()?, self.text.get(start..self.at)?);
        self.takes(b':').then_some((key, has_escape))
    }

    #[inline]
    fn scalar(&mut self) -> Option<()> {
        let word = match self.peek()? {
            b'"' => return self.string().map(drop),
            b't' => "true",
            b'f' => "false",
            b'n' => "null",
            _ => return self.number(),
        };
        self.rest().starts_with(word.as_bytes()).then(|| self.at += word.len())
    }

    /// From its opening quote. Gives whether it has an escape.
    #[inline]
    fn string(&mut self) -> Option<bool> {
        let mut has_escape = false;
        self.at += 1;
        loop {
            self.at += plain_bytes(self.rest());
            self.at += match self.rest() {
                [b'"', ..] => break,
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                [b'\\', b'u', digits @ ..] if digits.get(..4)?.iter().all(u8::is_ascii_hexdigit) => 6,
                _ => return None,
            };
            has_escape = true;
        }
        self.at += 1;
        Some(has_escape)
    }

    fn number(&mut self) -> Option<()> {
        self.is_at(b"-");
        if !self.is_at(b"0") {
            self.digits()?;
        }
        if self.is_at(b".") {
            self.digits()?;
        }
        if self.is_at(b"eE") {
            self.is_at(b"+-");
            self.digits()?;
        }
        Some(())
    }

    #[inline]
    fn digits(&mut self) -> Option<()> {
        let count = self.rest().iter().take_while(|it| it.is_ascii_digit()).count();
        (count > 0).then(|| self.at += count)
    }

    /// Takes one of these bytes, if it comes next.
    #[inline]
    fn is_at(&mut self, bytes: &[u8]) -> bool {
        let is_next = self.rest().first().is_some_and(|next| bytes.iter().any(|byte| byte == next));
        self.at += usize::from(is_next);
        is_next
    }

    /// The same, after any spaces.
    #[inline]
    fn takes(&mut self, byte: u8) -> bool {
        self.peek().is_some() && self.is_at(&[byte])
    }

    /// Goes past any spaces.
    #[inline]
    fn peek(&mut self) -> Option<u8> {
        loop {
            match *self.text.as_bytes().get(self.at)? {
                b' ' | b'\t' | b'\n' | b'\r' => self.at += 1,
                other => return Some(other),
            }
        }
    }

    #[inline]
    fn rest(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.at..]
    }
}

fn closing(opening: u8) -> u8 {
    if opening == b'{' { b'}' } else { b']' }
}

#[inline]
fn unescaped((key, has_escape): (&str, bool)) -> Option<Cow<'_, str>> {
    Some(if has_escape { serde_json::from_str::<String>(key).ok()?.into() } else { key[1..key.len() - 1].into() })
}

/// How many come before the first quote, backslash or control character. It looks at eight at a time.
#[inline]
fn plain_bytes(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    let (words, rest) = bytes.as_chunks();
    for (at, word) in words.iter().map(|&word| u64::from_le_bytes(word)).enumerate() {
        let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & ONES << 7;
        let ends = below(word ^ (ONES * 0x22), 1) | below(word ^ (ONES * 0x5c), 1) | below(word, 0x20);
        if ends != 0 {
            return 8 * at + ends.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + rest.iter().take_while(|&&byte| byte >= b' ' && byte != b'"' && byte != b'\\').count()
}

#[test]
fn it_accepts_what_the_library_does() {
    let deep = format!("{}1{}", r#"[{"a":[ "#.repeat(50), "],\"b\":{}}]".repeat(50));
    let sample =
        r#" {"a" : [1, -0.5e+10, true, null, {}, [[]], false], "é\n": {"long text, é": "x\\\"\u00e9 and so on"}} "#;
    for document in [sample, &deep, "0", r#""""#] {
        for (at, letter) in document.char_indices() {
            for other in ["", ",", ":", "\"", "\\", "[", "]", "{", "}", "0", "-", ".", "e", " ", "\n", "é", "1,1"] {
                for rest in [&document[at..], &document[at + letter.len_utf8()..], ""] {
                    let changed = [&document[..at], other, rest].concat();
                    let is_valid = serde_json::from_str::<IgnoredAny>(&changed).is_ok();
                    assert_eq!(scan(&changed, |it| it.value().map(drop)).is_ok(), is_valid, "{changed}");
                    let by_children = scan(&changed, |it| it.children(|it, _| it.value().map(drop)));
                    assert_eq!(by_children.is_ok(), is_valid, "{changed}");
                }
            }
        }
    }
}
