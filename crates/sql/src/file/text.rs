//! A piece of text that knows where in the file it stands.

use std::sync::Arc;

use baton_protocol::view::Diagnostic;
use datafusion_sql::sqlparser::tokenizer::Location;

use crate::sql_error::{Place, SqlError};

/// A YAML scalar, or the start of a list or mapping.
#[derive(Clone, Debug)]
pub struct Text {
    pub value: Arc<str>,
    pub line: usize,
    pub column: usize,
    /// The scalar as it is in the file, with its quotes and indentation.
    pub(super) written: Arc<str>,
}

impl Text {
    /// One that is not in the file, and is reported at its start.
    pub(super) fn unwritten(value: &str) -> Self {
        Self { value: value.into(), line: 1, column: 1, written: value.into() }
    }

    /// A text that no one has written, at this one's place.
    pub fn replaced_by(&self, value: &str) -> Self {
        Self { value: value.into(), written: value.into(), ..*self }
    }

    pub fn diagnostic(&self, cause: impl Into<String>, hint: impl Into<String>) -> Diagnostic {
        Diagnostic { line: self.line, column: self.column, cause: cause.into(), hint: hint.into(), mend: None }
    }

    /// An error in this SQL, as a diagnostic in the file. `origin` names the query.
    pub fn locate(&self, origin: &str, sql_error: SqlError) -> Diagnostic {
        let (line, column) = self.position(self.offset(&sql_error.place));
        Diagnostic { line, column, cause: format!("{origin}: {}", sql_error.cause), hint: sql_error.hint, mend: None }
    }

    /// The number of characters of the value before `place`.
    fn offset(&self, place: &Place) -> usize {
        match place {
            Place::Start => 0,
            Place::End => self.value.trim_end().chars().count().saturating_sub(1),
            Place::At(line, column) => {
                let lines = self.value.split('\n').take(line.saturating_sub(1));
                lines.map(|line| line.chars().count() + 1).sum::<usize>() + column.saturating_sub(1)
            }
            Place::Near(word) => {
                let (sql, word) = (self.value.to_ascii_lowercase(), word.to_ascii_lowercase());
                let is_name = |character: char| character.is_alphanumeric() || character == '_';
                let is_whole =
                    |&at: &usize| !sql[..at].ends_with(is_name) && !sql[at + word.len()..].starts_with(is_name);
                let found = sql.match_indices(&word).map(|(at, _)| at).find(is_whole).filter(|_| !word.is_empty());
                sql[..found.unwrap_or(0)].chars().count()
            }
        }
    }

    /// YAML folds lines and drops quotes, but keeps the visible characters in order, so they can be matched up.
    fn position(&self, offset: usize) -> (usize, usize) {
        let mut wanted = self.value.chars().enumerate().filter(|(_, character)| !character.is_whitespace()).peekable();
        let (mut here, mut found) = ((self.line, self.column), (self.line, self.column));
        let mut is_escaped = false;
        for (start, mut written) in self.written.char_indices() {
            let is_space = is_escaped && "nrt".contains(written);
            if is_escaped {
                written = coded_character(&self.written[start..]).unwrap_or(written);
            }
            is_escaped = !is_escaped && written == '\\' && self.written.starts_with('"');
            if let Some((at, _)) = wanted.next_if(|(_, character)| *character == written && !is_space) {
                found = here;
                if at >= offset {
                    break;
                }
            }
            here = if self.written[start..].starts_with('\n') { (here.0 + 1, 1) } else { (here.0, here.1 + 1) };
        }
        found
    }
}

/// That of an escape such as `u00e9`, with which `text` begins.
fn coded_character(text: &str) -> Option<char> {
    let digits = 2 << "xuU".find(text.get(..1)?)?;
    char::from_u32(u32::from_str_radix(text.get(1..=digits)?, 16).ok()?)
}

/// The number of bytes of `text` before a place in it.
pub fn offset_of(text: &str, at: Location) -> usize {
    let start = text.split_inclusive('\n').take((at.line as usize).saturating_sub(1)).map(str::len).sum::<usize>();
    start + text[start..].chars().take((at.column as usize).saturating_sub(1)).map(char::len_utf8).sum::<usize>()
}

/// The place in `text` that has so many bytes before it.
pub fn location_of(text: &str, offset: usize) -> Location {
    let column = text[..offset].rsplit('\n').next().map_or(0, |line| line.chars().count());
    Location::new(1 + text[..offset].matches('\n').count() as u64, 1 + column as u64)
}
