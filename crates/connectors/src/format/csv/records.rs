//! Cuts a CSV file into records and fields, from any offset at which a record begins.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use csv_core::ReadRecordResult;

use super::quoting::Quoting;
use crate::{InputError, error::Result, format::columns::MAX_COLUMNS, store::OpenFile};

const BLOCK_BYTES: u64 = 128 << 10;
/// The header is read again for each block of the file.
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// Beyond this, a quote was surely left open.
pub(super) const MAX_RECORD_BYTES: u64 = 64 << 20;
/// The end of a field takes eight bytes to note, and its comma only one.
const MAX_FIELDS: usize = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

pub(super) struct Records {
    file: Arc<OpenFile>,
    parser: csv_core::Reader,
    /// Where the unparsed part of the file begins, and its first bytes.
    offset: u64,
    ahead: Bytes,
    /// The current record: where it began, its fields without their quotes, and where each ends.
    start: u64,
    text: Vec<u8>,
    ends: Vec<usize>,
    width: usize,
    most_record_bytes: u64,
}

impl Records {
    /// The names in the header row, and the records after it. A record of over `most_record_bytes` is an error.
    pub fn open(file: Arc<OpenFile>, most_record_bytes: u64) -> Result<(Vec<String>, Self)> {
        let mut parser = csv_core::Reader::new();
        // The parser would drop a byte order mark from the first record it sees, even in the middle of the file.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        let (text, ends) = (vec![0; 1024], vec![0; 64]);
        let mut records =
            Self { file, parser, offset: 0, ahead: Bytes::new(), start: 0, text, ends, width: 0, most_record_bytes };
        if records.peek()?.is_some() && records.ahead.starts_with(BYTE_ORDER_MARK) {
            records.consume(BYTE_ORDER_MARK.len());
        }
        while records.skip_line_break()? {}
        if records.peek()?.is_none() {
            return Err(InputError::damaged(&records.file.path, "it has no header row"));
        }
        records.width = records.parse()?;
        if records.width > MAX_COLUMNS || records.offset > MAX_HEADER_BYTES {
            let problem = format!("cannot be read: its header has more than {MAX_COLUMNS} columns, or is over 1 MiB");
            return Err(InputError::unsupported(&records.file.path, problem));
        }
        let names = records.fields()?.map(|name| name.trim().to_owned()).collect();
        Ok((names, records))
    }

    /// Where the next record begins.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Goes on from `offset`, unless that is behind.
    pub fn skip_to(&mut self, offset: u64) {
        if offset > self.offset {
            (self.offset, self.ahead) = (offset, Bytes::new());
        }
    }

    /// Goes on after the next line feed, which begins a record unless it is inside quotes; or else at `end`.
    pub fn skip_line(&mut self, end: u64) -> Result<()> {
        while self.offset < end
            && let Some(byte) = self.peek()?
        {
            self.consume(1);
            if byte == b'\n' {
                break;
            }
        }
        Ok(())
    }

    /// Moves to the next record, if one begins before `end`.
    pub fn advance(&mut self, end: u64) -> Result<bool> {
        while self.offset < end.min(self.file.bytes) {
            if !self.skip_line_break()? {
                return match self.parse()? {
                    fields if fields == self.width => Ok(true),
                    fields => Err(self.damaged(format!("has {fields} fields, and the header {}", self.width))),
                };
            }
            // An empty line means nothing, except that it is how a lone NULL is written.
            if self.width == 1 {
                self.ends[0] = 0;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The fields of the current record.
    pub fn fields(&self) -> Result<impl Iterator<Item = &str>> {
        let ends = &self.ends[..self.width];
        let text = str::from_utf8(&self.text[..ends[self.width - 1]]).ok();
        let text = text.filter(|text| ends.iter().all(|&end| text.is_char_boundary(end)));
        let text = text.ok_or_else(|| self.damaged("is not UTF-8"))?;
        Ok(ends.iter().scan(0, |start, &end| Some(&text[std::mem::replace(start, end)..end])))
    }

    /// Where the current record begins.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// Reads one record and its line break, and counts its fields.
    fn parse(&mut self) -> Result<usize> {
        self.start = self.offset;
        let (mut written, mut fields, mut quoting) = (0, 0, Quoting::FieldStart);
        loop {
            // The last line may lack its line break. If one does not end the record, a quote is still open.
            let is_at_end = self.peek()?.is_none();
            let input = if is_at_end { b"\n" } else { &self.ahead[..] };
            let (result, read, wrote, ended) =
                self.parser.read_record(input, &mut self.text[written..], &mut self.ends[fields..]);
            quoting = quoting.after(&input[..read]).map_err(|at| {
                let quote = self.offset + at as u64 - 1;
                self.damaged(format!("has text after its closing quote at byte {quote}; was a quote left open?"))
            })?;
            let ends_with_return = input[..read].last() == Some(&b'\r');
            self.consume(if is_at_end { 0 } else { read });
            (written, fields) = (written + wrote, fields + ended);
            match result {
                ReadRecordResult::Record => {
                    if ends_with_return && self.peek()? == Some(b'\n') {
                        self.consume(1);
                    }
                    return Ok(fields);
                }
                _ if self.offset - self.start > self.most_record_bytes => {
                    return Err(self.damaged(format!("is longer than {} MiB", self.most_record_bytes >> 20)));
                }
                _ if fields >= MAX_FIELDS => return Err(self.damaged("has over a million fields")),
                ReadRecordResult::OutputFull => self.text.resize(self.text.len() * 2, 0),
                ReadRecordResult::OutputEndsFull => self.ends.resize(self.ends.len() * 2, 0),
                _ if is_at_end => return Err(self.damaged("opens a quote that is never closed")),
                _ => {}
            }
        }
    }

    fn skip_line_break(&mut self) -> Result<bool> {
        let before = self.offset;
        for byte in *b"\r\n" {
            if self.peek()? == Some(byte) {
                self.consume(1);
            }
        }
        Ok(self.offset > before)
    }

    fn peek(&mut self) -> Result<Option<u8>> {
        if self.ahead.is_empty() && self.offset < self.file.bytes {
            self.ahead = self.file.read(self.offset, BLOCK_BYTES.min(self.file.bytes - self.offset))?;
        }
        Ok(self.ahead.first().copied())
    }

    fn consume(&mut self, bytes: usize) {
        self.ahead.advance(bytes);
        self.offset += bytes as u64;
    }

    fn damaged(&self, problem: impl std::fmt::Display) -> InputError {
        InputError::damaged(&self.file.path, format!("the row at byte {} {problem}", self.start))
    }
}
