//! All text that a command prints goes through here. Names, errors and rows come from other people, and must not be able
//! to control the reader's terminal, or to flood it with one line.

use std::{
    fmt::Display,
    io::{self, Write},
};

use baton_protocol::text::{cut, escape};

use super::progress;

const MAX_LINE_BYTES: usize = 16 << 10;

/// Lines of text on stdout.
pub fn print(text: impl Display) {
    write_to_stdout(&safe_lines(text));
}

/// One line of JSON on stdout. It is never cut, and its escapes leave its value as it is.
pub fn print_json(json: impl Display) {
    write_to_stdout(&format!("{}\n", escape(&json.to_string())));
}

/// Lines of text on stderr, above the progress bar if there is one.
pub fn note(text: impl Display) {
    progress::above_the_bar(|| drop(io::stderr().write_all(safe_lines(text).as_bytes())));
}

/// Line breaks and tabs stay, as they are the text's own layout.
fn safe_lines(text: impl Display) -> String {
    let safe = |line| Vec::from_iter(cut(line, MAX_LINE_BYTES).split('\t').map(escape)).join("\t") + "\n";
    let text = text.to_string();
    text.split('\n').map(safe).collect()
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
