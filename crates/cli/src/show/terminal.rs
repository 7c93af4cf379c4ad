//! All text that a command prints goes through here. Names, errors and rows come from other people, and must not be able
//! to control the reader's terminal, or to flood it with one line.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use baton_protocol::text::{cut, escape};

use super::progress;

const MAX_LINE_BYTES: usize = 16 << 10;

/// A text of several lines. Only this type makes a new line: a line break inside any other text is someone's data, and
/// is printed as `\n`.
#[derive(Default)]
pub struct Lines(Vec<String>);

impl Lines {
    /// For a text that Baton itself has laid out, and that has no one's data in it.
    pub fn of_own(text: &str) -> Self {
        text.split('\n').collect()
    }

    /// With more lines below.
    pub fn and(mut self, more: impl Into<Self>) -> Self {
        self.0.extend(more.into().0);
        self
    }

    /// Such as a table without its heading.
    pub fn without_first(self) -> Self {
        self.0.into_iter().skip(1).collect()
    }

    /// Tabs stay, as a workflow's own line may have them.
    pub(super) fn escaped(&self) -> String {
        let safe = |line: &String| Vec::from_iter(cut(line, MAX_LINE_BYTES).split('\t').map(escape)).join("\t") + "\n";
        self.0.iter().map(safe).collect()
    }
}

impl<T: Display> From<T> for Lines {
    fn from(line: T) -> Self {
        Self(vec![line.to_string()])
    }
}

impl<T: Into<Lines>> FromIterator<T> for Lines {
    fn from_iter<I: IntoIterator<Item = T>>(parts: I) -> Self {
        parts.into_iter().fold(Self::default(), Self::and)
    }
}

/// Text on stdout.
pub fn print(text: impl Into<Lines>) {
    write_to_stdout(&text.into().escaped());
}

/// One line of JSON on stdout. It is never cut, and its escapes leave its value as it is.
pub fn print_json(json: impl Display) {
    write_to_stdout(&format!("{}\n", escape(&json.to_string())));
}

/// Records of a file on stdout. Only for a terminal are they escaped.
pub fn print_records(records: impl IntoIterator<Item = String>) {
    if io::stdout().is_terminal() {
        print(Lines::from_iter(records));
    } else {
        write_to_stdout(&String::from_iter(records.into_iter().map(|record| record + "\n")));
    }
}

/// Text on stderr, above the progress bar if there is one.
pub fn note(text: impl Into<Lines>) {
    progress::above_the_bar(|| drop(io::stderr().write_all(text.into().escaped().as_bytes())));
}

/// With one write, so that a reader never sees half of a line.
fn write_to_stdout(lines: &str) {
    match io::stdout().write_all(lines.as_bytes()) {
        Ok(()) => {}
        // The reader has had enough, as `head` does. That needs no message, but the command may have been about to fail.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(128 + libc::SIGPIPE),
        Err(error) => {
            note(format_args!("error: cannot write to stdout: {error}"));
            std::process::exit(1);
        }
    }
}
