//! Unpacks a file that is compressed with gzip, from its start.

use std::{
    io::{self, BufReader, Read},
    sync::Arc,
};

use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;

use crate::{InputError, error::Result, store::OpenFile};

/// In a bucket each read is a request.
const READ_BYTES: usize = 1 << 20;

pub(super) struct Gzip(MultiGzDecoder<BufReader<Packed>>);

struct Packed {
    file: Arc<OpenFile>,
    offset: u64,
}

pub(super) fn is_named(path: &str) -> bool {
    path.to_ascii_lowercase().ends_with(".gz")
}

impl Gzip {
    pub fn new(file: Arc<OpenFile>) -> Self {
        let buffer_bytes = READ_BYTES.min(file.bytes as usize);
        Self(MultiGzDecoder::new(BufReader::with_capacity(buffer_bytes, Packed { file, offset: 0 })))
    }

    /// The next so many `bytes`, and whether the file has ended before that many.
    pub fn next_block(&mut self, bytes: u64) -> Result<(Bytes, bool)> {
        let mut block = Vec::with_capacity(bytes as usize);
        match self.0.by_ref().take(bytes).read_to_end(&mut block).map_err(io::Error::downcast) {
            Ok(read) => Ok((block.into(), (read as u64) < bytes)),
            Err(Ok(of_store)) => Err(of_store),
            Err(Err(cause)) => {
                Err(InputError::damaged(&self.0.get_ref().get_ref().file.path, format!("gzip: {cause}")))
            }
        }
    }
}

impl Read for Packed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.file.bytes - self.offset).min(buffer.len() as u64);
        buffer[..length as usize].copy_from_slice(&self.file.read(self.offset, length).map_err(io::Error::other)?);
        self.offset += length;
        Ok(length as usize)
    }
}
