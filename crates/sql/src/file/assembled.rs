//! Queries in files of their own. The client puts them into the workflow's text, so a run has one text, as `show` gives it.

use std::{fmt::Write, ops::Range};

use baton_protocol::view::Diagnostic;
use datafusion_sql::sqlparser::tokenizer::Location;

use super::{
    MAX_FILE_BYTES, Sections, Text, location_of, offset_of,
    yaml::{Shape, Yaml},
};

/// A `{file: NAME}`.
#[derive(Clone, Debug)]
pub struct Inclusion {
    name: Text,
    /// Where in the workflow all of it is.
    bytes: Range<usize>,
    column: usize,
}

impl Sections {
    /// A query, or else `{file: NAME}`, which is an error once it has left the client.
    pub(super) fn query(&mut self, value: &Yaml) -> Option<Text> {
        let Shape::Mapping(items) = &value.shape else { return self.scalar(value, "a query") };
        let [key, name] = &items[..] else { return self.scalar(value, "a query") };
        if &*key.text.value != "file" {
            return self.scalar(value, "a query");
        }
        let name = self.scalar(name, "a file's name")?;
        if name.value.to_ascii_lowercase().ends_with(".sql") {
            let hint = "submit the workflow with the command or from Python, or write the query here";
            self.diagnostics.push(name.diagnostic("a worker cannot read your files", hint));
            self.inclusions.push(Inclusion { name, bytes: value.bytes.clone(), column: value.text.column });
        } else {
            self.diagnostics.push(name.diagnostic("the name of a query's file must end in .sql", "rename it"));
        }
        None
    }
}

/// A workflow with the queries of its files in it.
#[derive(Default)]
pub struct Assembled {
    /// What is submitted.
    pub text: String,
    /// The name and the text of each file. The first is the workflow, and has no name.
    files: Vec<(String, String)>,
    /// Where each piece begins in `text`, which file it is of, and where it begins there.
    pieces: Vec<(usize, usize, usize)>,
}

/// A workflow that has no files.
impl From<String> for Assembled {
    fn from(text: String) -> Self {
        Self { text, ..Self::default() }
    }
}

impl Assembled {
    /// `read` gives a file's text, or the cause of a failure.
    pub fn new(workflow: &str, read: impl Fn(&str) -> Result<String, String>) -> Result<Self, Diagnostic> {
        let (whole, workflow) = (workflow, workflow.trim_start_matches('\u{feff}'));
        let mut inclusions =
            Sections::read(workflow, &Default::default()).map(|sections| sections.inclusions).unwrap_or_default();
        if inclusions.is_empty() {
            return Ok(whole.to_owned().into());
        }
        // Aliases share theirs.
        inclusions.sort_by_key(|inclusion| inclusion.bytes.start);
        inclusions.dedup_by_key(|inclusion| inclusion.bytes.start);
        let (mut assembled, mut copied) =
            (Self { files: vec![(String::new(), workflow.into())], ..Self::default() }, 0);
        for Inclusion { name, bytes, column } in inclusions {
            let refuse = |cause: &str| {
                name.diagnostic(format!("cannot use {}: {cause}", name.value), "its path is relative to the workflow")
            };
            let sql = read(&name.value).map_err(|cause| refuse(&cause))?;
            assembled.push(0, copied, &workflow[copied..bytes.start]);
            assembled.quote(&name.value, sql.trim_start_matches('\u{feff}'), column);
            copied = bytes.end;
            if assembled.text.len() > MAX_FILE_BYTES {
                return Err(refuse("the workflow and its files would have over 4 MiB"));
            }
        }
        assembled.push(0, copied, &workflow[copied..]);
        Ok(assembled)
    }

    /// The name and the text of the file that a diagnostic is about, and that diagnostic with its place there.
    pub fn locate(&self, diagnostic: &Diagnostic) -> (&str, &str, Diagnostic) {
        let (name, text, offset) = self.find(diagnostic.line, diagnostic.column);
        if self.pieces.is_empty() {
            return (name, text, diagnostic.clone());
        }
        let Location { line, column } = location_of(text, offset);
        (name, text, Diagnostic { line: line as usize, column: column as usize, ..diagnostic.clone() })
    }

    /// The name and the text of the file that a place in [`Self::text`] comes from, and its offset there.
    pub fn find(&self, line: usize, column: usize) -> (&str, &str, usize) {
        let whole = self.text.trim_start_matches('\u{feff}');
        let offset = offset_of(whole, Location::new(line as u64, column as u64));
        let Some(&(begins, file, within)) = self.pieces.iter().rfind(|it| it.0 <= offset) else {
            return ("", whole, offset);
        };
        let (name, text) = &self.files[file];
        (name, text, text.floor_char_boundary(within + offset - begins))
    }

    fn push(&mut self, file: usize, within: usize, text: &str) {
        self.pieces.push((self.text.len(), file, within));
        self.text += text;
    }

    /// Appends the query in double quotes, which YAML allows anywhere, with a line for each of its own.
    fn quote(&mut self, name: &str, sql: &str, column: usize) {
        let (file, mut begins_line) = (self.files.len(), true);
        self.files.push((name.into(), sql.into()));
        self.push(file, 0, "\"");
        self.push(file, 0, "");
        for (offset, character) in sql.trim_end().char_indices() {
            let plain = self.text.len() + character.len_utf8();
            _ = match character {
                '\r' if sql[offset + 1..].starts_with('\n') => Ok(()),
                '\n' => write!(self.text, "\\n\\\n{:column$}", ""),
                '"' | '\\' => write!(self.text, "\\{character}"),
                ' ' if begins_line => write!(self.text, "\\ "),
                '\t' => write!(self.text, "\\t"),
                _ if character.is_control()
                    || matches!(character, '\u{2028}' | '\u{2029}' | '\u{feff}' | '\u{fffe}' | '\u{ffff}') =>
                {
                    write!(self.text, "\\u{:04x}", u32::from(character))
                }
                _ => write!(self.text, "{character}"),
            };
            begins_line = character == '\n';
            if self.text.len() != plain {
                self.push(file, offset + character.len_utf8(), "");
            }
        }
        self.text.push('"');
    }
}
