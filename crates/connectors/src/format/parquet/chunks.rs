//! Hands the Parquet library the bytes of a row group, with few reads.

use std::{
    io::{self, Read},
    sync::{Arc, OnceLock},
};

use bytes::{Buf, Bytes};
use parquet::{
    errors::ParquetError,
    file::reader::{ChunkReader, Length},
};

use super::{
    fetch::{Fetch, Fetched, Stream},
    page_counts::PageCounts,
    screen::{Header, Screen},
};
use crate::{InputError, error::Result, store::OpenFile};
use parking_lot::Mutex;

/// Enough for nearly every page header.
pub(super) const HEADER_BYTES: u64 = 4096;

/// A file, with the column chunks that will be needed already in memory.
#[derive(Clone)]
pub(super) struct Chunks(Arc<Shared>);

struct Shared {
    file: Arc<OpenFile>,
    fetched: Fetched,
    streams: Mutex<Vec<Stream>>,
    /// The library turns errors into text, which would lose whether they are transient.
    failure: OnceLock<InputError>,
    /// `None` where any page may be decoded.
    screen: Option<Mutex<Screen>>,
    latest_page_bytes: Mutex<Option<u64>>,
    /// For each chunk that is decoded.
    page_counts: Mutex<Vec<PageCounts>>,
}

impl Chunks {
    /// Waits for the chunks that are read whole.
    pub fn new(file: Arc<OpenFile>, fetch: Fetch, screen: Option<Screen>, counts: Vec<PageCounts>) -> Result<Self> {
        let (fetched, streams) = fetch.finish(&file)?;
        let (streams, screen) = (Mutex::new(streams), screen.map(Mutex::new));
        let (failure, latest_page_bytes) = Default::default();
        Ok(Self(Arc::new(Shared {
            file,
            fetched,
            streams,
            failure,
            screen,
            latest_page_bytes,
            page_counts: counts.into(),
        })))
    }

    /// Runs the library for one batch. Gives `None` if it came to a page that must be decoded in a sandbox.
    pub fn screened<T>(&self, decode: impl FnOnce() -> T) -> Option<T> {
        let Some(screen) = &self.0.screen else { return Some(decode()) };
        screen.lock().begin_batch();
        Some(decode()).filter(|_| self.has_failed() || !screen.lock().has_refused)
    }

    /// What the latest page takes uncompressed by its header, if that was understood.
    pub fn latest_page_bytes(&self) -> Option<u64> {
        *self.0.latest_page_bytes.lock()
    }

    /// What the pages' headers have said so far.
    pub fn page_counts(&self) -> Vec<PageCounts> {
        self.0.page_counts.lock().clone()
    }

    /// Whether a read has failed.
    pub fn has_failed(&self) -> bool {
        self.0.failure.get().is_some()
    }

    /// The error behind one that the library reported.
    pub fn explain(&self, error: impl std::fmt::Display) -> InputError {
        self.0.failure.get().cloned().unwrap_or_else(|| InputError::damaged(&self.0.file.path, error))
    }

    /// What is in memory from `offset` on.
    fn fetched_from(&self, offset: u64) -> Bytes {
        let found = self.0.fetched.iter().rfind(|(start, _)| *start <= offset);
        found.map_or_else(Bytes::new, |(start, bytes)| bytes.slice(bytes.len().min((offset - start) as usize)..))
    }

    fn read(&self, offset: u64, length: u64) -> io::Result<Bytes> {
        let (file, mut streams) = (&self.0.file, self.0.streams.lock());
        let stream = streams.iter_mut().find(|stream| stream.range.contains(&offset));
        let streamed = stream.and_then(|stream| stream.read(file, offset..offset.saturating_add(length)).transpose());
        let bytes = streamed.unwrap_or_else(|| file.read(offset, length));
        bytes.map_err(|error| io::Error::other(self.0.failure.get_or_init(|| error).clone()))
    }

    /// The next bytes of a page header.
    fn read_header(&self, offset: u64) -> io::Result<Bytes> {
        let end = self.0.streams.lock().iter().find(|it| it.range.contains(&offset)).map(|it| it.range.end);
        self.read(offset, HEADER_BYTES.min(end.unwrap_or(self.len()).saturating_sub(offset)))
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.file.bytes
    }
}

impl ChunkReader for Chunks {
    type T = Cursor;

    fn get_read(&self, start: u64) -> Result<Cursor, ParquetError> {
        let ahead = self.fetched_from(start);
        Ok(Cursor {
            chunks: self.clone(),
            unscreened: Some(start),
            next: start.saturating_add(ahead.len() as u64),
            ahead,
        })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let bytes = match self.fetched_from(start) {
            fetched if fetched.len() >= length => fetched.slice(..length),
            _ => self.read(start, length as u64)?,
        };
        if self.0.page_counts.lock().iter().any(|chunk| chunk.is_contradicted_by(start, &bytes)) {
            return Err(ParquetError::General(format!("the page at byte {start} is not as its header says")));
        }
        Ok(bytes)
    }
}

/// Reads a page header, whose length is not known beforehand.
#[derive(Clone)]
pub(super) struct Cursor {
    chunks: Chunks,
    /// Where the header begins, until it is first read. The library also makes cursors that it never reads.
    unscreened: Option<u64>,
    ahead: Bytes,
    next: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() {
            self.ahead = self.chunks.read_header(self.next)?;
            self.next += self.ahead.len() as u64;
        }
        if let Some(offset) = self.unscreened.take() {
            let mut after = self.clone();
            let header = Header::read(&mut after);
            if let Some(header) = &header
                && let Some(counts) = self.chunks.0.page_counts.lock().iter_mut().find(|it| it.is_next(offset))
            {
                counts.add_page(header, after.next - after.ahead.len() as u64);
            }
            *self.chunks.0.latest_page_bytes.lock() = header.as_ref().map(|header| header.uncompressed_bytes);
            if self.chunks.0.screen.as_ref().is_some_and(|screen| !screen.lock().admits(offset, header)) {
                return Err(io::Error::other("this page is for a sandbox"));
            }
        }
        let length = buffer.len().min(self.ahead.len());
        self.ahead.copy_to_slice(&mut buffer[..length]);
        Ok(length)
    }
}
