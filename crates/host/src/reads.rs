//! Reads files in steps, so that others can see a slow read move.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;

const STEP_BYTES: u64 = 1 << 20;

/// For each file that is being read, how many of its bytes have been.
#[derive(Default)]
pub(crate) struct Reads(Mutex<BTreeMap<PathBuf, u64>>);

impl Reads {
    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let (file, mut contents) = (File::open(path)?, Vec::new());
        contents.try_reserve_exact(file.metadata()?.len() as usize)?;
        let outcome = loop {
            match (&file).take(STEP_BYTES).read_to_end(&mut contents) {
                Ok(bytes) if bytes as u64 == STEP_BYTES => self.0.lock().insert(path.into(), contents.len() as u64),
                outcome => break outcome,
            };
        };
        self.0.lock().remove(path);
        outcome.map(|_| contents)
    }

    pub fn progress(&self, path: &Path) -> u64 {
        self.0.lock().get(path).copied().unwrap_or(0)
    }
}
