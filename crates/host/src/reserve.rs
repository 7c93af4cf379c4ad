//! Room that is kept for the records of runs. No run's files go before its deletion is recorded, so without that room a full
//! disk would stay full.
//!
//! Baton's other files leave a margin free. Other programs do not, so a little room is also held, in a file without a name.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::fd::AsRawFd,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::spill::{leave_free, unnamed_file};

/// The margin is this part of the disk, up to so many bytes. Spilling and the cache stop sooner.
const MARGIN_DIVISOR: u64 = 16;
const MOST_MARGIN_BYTES: u64 = 256 << 20;
const HELD_BYTES: libc::off_t = 512 << 10;

pub(crate) struct Reserve {
    /// The name that the file has while it is being created.
    path: PathBuf,
    held: Mutex<Option<File>>,
    is_reached: AtomicBool,
}

impl Reserve {
    pub fn new(path: PathBuf) -> Self {
        let reserve = Self { path, held: Mutex::default(), is_reached: false.into() };
        // A full disk must not keep a node down.
        let _ = reserve.hold();
        reserve
    }

    /// Fails unless the reserve is whole with so many more `bytes` in `file`.
    pub fn check(&self, file: &File, bytes: usize) -> io::Result<()> {
        leave_free(file, bytes, MARGIN_DIVISOR, MOST_MARGIN_BYTES)?;
        self.hold().or_else(|error| if lacks_room(&error) { Err(error) } else { Ok(()) })
    }

    /// Notes whether a record's `file`, with so many more `bytes`, reaches into the margin.
    pub fn note(&self, file: &File, bytes: usize) {
        self.is_reached.store(leave_free(file, bytes, MARGIN_DIVISOR, MOST_MARGIN_BYTES).is_err(), Relaxed);
    }

    pub fn is_reached(&self) -> bool {
        self.is_reached.load(Relaxed)
    }

    /// If `write` finds no room, it is given what is held, and tried again.
    pub fn lend_to(&self, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        match write() {
            Err(error) if lacks_room(&error) => {
                let mut held = self.held.lock();
                // Some file systems free a closed file's blocks only later.
                held.take().ok_or(error)?.set_len(0)?;
                write()
            }
            outcome => outcome,
        }
    }

    fn hold(&self) -> io::Result<()> {
        let mut held = self.held.lock();
        if held.is_none() {
            let file = unnamed_file(&self.path)?;
            // SAFETY: the descriptor is open, and the call is given no memory.
            match unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, HELD_BYTES) } {
                0 => *held = Some(file),
                code => return Err(io::Error::from_raw_os_error(code)),
            }
        }
        Ok(())
    }
}

fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
