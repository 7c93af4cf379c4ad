//! Reads files in steps, so that others can see a slow read move.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use baton_digest::Digest;
use parking_lot::Mutex;

const STEP_BYTES: u64 = 1 << 20;

/// For each file that is being read, how many of its bytes have been.
#[derive(Default)]
pub(crate) struct Reads(Mutex<BTreeMap<PathBuf, u64>>);

impl Reads {
    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let (mut reading, mut contents) = (self.open(path)?, Vec::new());
        contents.try_reserve_exact(reading.file.metadata()?.len() as usize)?;
        // A file fills memory that was never written. Through `Reading` that would be zeroed first.
        loop {
            let bytes = (&reading.file).take(STEP_BYTES).read_to_end(&mut contents)?;
            if (bytes as u64) < STEP_BYTES {
                return Ok(contents);
            }
            reading.advance(bytes);
        }
    }

    pub fn digest(&self, path: &Path) -> io::Result<(Digest, usize)> {
        let mut reading = self.open(path)?;
        Ok((Digest::of_reader(&mut reading)?, reading.bytes))
    }

    fn open<'a>(&'a self, path: &'a Path) -> io::Result<Reading<'a>> {
        Ok(Reading { reads: self, path, file: File::open(path)?, bytes: 0 })
    }

    pub fn progress(&self, path: &Path) -> u64 {
        self.0.lock().get(path).copied().unwrap_or(0)
    }
}

struct Reading<'a> {
    reads: &'a Reads,
    path: &'a Path,
    file: File,
    bytes: usize,
}

impl Reading<'_> {
    fn advance(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.reads.0.lock().insert(self.path.into(), self.bytes as u64);
    }
}

impl Read for Reading<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|&bytes| self.advance(bytes))
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        self.reads.0.lock().remove(self.path);
    }
}
