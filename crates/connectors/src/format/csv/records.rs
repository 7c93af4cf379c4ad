//! Cuts a CSV file's text into records and fields, from any offset at which a record begins.

use csv_core::ReadRecordResult;

use super::{quoting::Quoting, text::Text};
use crate::{InputError, error::Result};

/// Beyond this, a quote was surely left open.
pub(super) const MAX_RECORD_BYTES: u64 = 64 << 20;
/// The end of a field takes eight bytes to note, and its delimiter only one.
const MAX_FIELDS: usize = 1 << 20;

pub(super) struct Records {
    pub text: Text,
    /// A longer record is an error.
    pub most_record_bytes: u64,
    /// The number of the line on which the next record begins, if that is known.
    pub next_line: Option<u64>,
    /// The same, of the current record.
    line: Option<u64>,
    parser: csv_core::Reader,
    quoting: Quoting,
    /// The current record: where it began, its fields without their quotes, where each ends, and how many they are.
    start: u64,
    contents: Vec<u8>,
    ends: Vec<usize>,
    width: usize,
}

impl Records {
    pub fn new(text: Text, delimiter: u8) -> Self {
        let mut parser = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
        // The parser would drop a byte order mark from the first record it sees, even in the middle of the file.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        let (quoting, contents, ends) = (Quoting::new(delimiter), vec![0; 1024], vec![0; 64]);
        let (most_record_bytes, next_line, line) = (MAX_RECORD_BYTES, None, None);
        Self { text, most_record_bytes, next_line, line, parser, quoting, start: 0, contents, ends, width: 1 }
    }

    /// Goes on from `offset`, unless that is behind. A record begins there, on this `line`.
    pub fn skip_to(&mut self, offset: u64, line: Option<u64>) {
        if offset > self.text.offset() {
            self.text.skip_to(offset);
            self.next_line = line;
        }
    }

    /// Moves to the next record, if one begins before `end`. An empty line is a record with one empty field.
    pub fn advance(&mut self, end: u64) -> Result<bool> {
        self.start = self.text.offset();
        if self.start >= end || self.text.ahead()?.is_empty() {
            return Ok(false);
        }
        self.quoting.begin_record();
        self.line = self.next_line;
        self.ends[0] = 0;
        self.width = if self.text.take_line_break()? { 1 } else { self.parse()? };
        let breaks = if self.quoting.has_quotes() { memchr::memchr_iter(b'\n', self.contents()).count() } else { 0 };
        self.next_line = self.line.map(|line| line + 1 + breaks as u64);
        Ok(true)
    }

    /// The fields of the current record.
    pub fn fields(&self) -> Result<impl Iterator<Item = &str>> {
        let ends = &self.ends[..self.width];
        let text = str::from_utf8(&self.contents[..ends[self.width - 1]]).ok();
        let text = text.filter(|text| ends.iter().all(|&end| text.is_char_boundary(end)));
        let advice = "give its encoding, as in `csv: {encoding: windows-1252}` or `csv: {encoding: utf-16}`";
        let text = text.ok_or_else(|| self.damaged(format!("is not UTF-8; {advice}")))?;
        Ok(ends.iter().scan(0, |start, &end| Some(&text[std::mem::replace(start, end)..end])))
    }

    /// The same, one after the other.
    pub fn contents(&self) -> &[u8] {
        &self.contents[..self.ends[self.width - 1]]
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// Whether the fields from this one on hold nothing but spaces, or the Ctrl-Z with which DOS ends a file.
    pub fn is_blank_from(&self, field: usize) -> bool {
        let start = self.ends[..field].last().copied().unwrap_or(0);
        self.contents[start..self.ends[self.width - 1]].iter().all(|&byte| byte.is_ascii_whitespace() || byte == 0x1a)
    }

    pub fn is_quoted(&self, field: usize) -> bool {
        self.quoting.is_quoted(field)
    }

    /// The line on which the current record begins, or 0 if that is not known.
    pub fn line(&self) -> u64 {
        self.line.unwrap_or(0)
    }

    pub fn damaged(&self, problem: impl std::fmt::Display) -> InputError {
        let place = self.line.map_or_else(|| format!("the row at byte {}", self.start), |line| format!("line {line}"));
        InputError::damaged(&self.text.file.path, format!("{place} {problem}"))
    }

    /// Reads one record and its line break, and counts its fields.
    fn parse(&mut self) -> Result<usize> {
        let (mut written, mut fields) = (0, 0);
        loop {
            // The last line may lack its line break. If one does not end the record, a quote is still open.
            let ahead = self.text.ahead()?;
            let is_at_end = ahead.is_empty();
            let input = if is_at_end { b"\n" } else { ahead };
            let (result, read, wrote, ended) =
                self.parser.read_record(input, &mut self.contents[written..], &mut self.ends[fields..]);
            let ends_with_return = input[..read].last() == Some(&b'\r');
            self.quoting.follow(&input[..read], fields).map_err(|at| {
                let quote = self.text.offset() + at as u64 - 1;
                self.damaged(format!("has text after its closing quote at byte {quote}; was a quote left open?"))
            })?;
            self.text.consume(if is_at_end { 0 } else { read });
            (written, fields) = (written + wrote, fields + ended);
            match result {
                ReadRecordResult::Record => {
                    if ends_with_return {
                        self.text.take(b"\n")?;
                    }
                    return Ok(fields);
                }
                _ if self.text.offset() - self.start > self.most_record_bytes => {
                    return Err(self.damaged(format!("is longer than {} MiB", self.most_record_bytes >> 20)));
                }
                _ if fields >= MAX_FIELDS => return Err(self.damaged("has over a million fields")),
                ReadRecordResult::OutputFull => self.contents.resize(self.contents.len() * 2, 0),
                ReadRecordResult::OutputEndsFull => self.ends.resize(self.ends.len() * 2, 0),
                _ if is_at_end => return Err(self.damaged("opens a quote that is never closed")),
                _ => {}
            }
        }
    }
}
