//! Tells a long-lived column, as one of a prepared table is, from all others.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Column;

/// No two columns of a process have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Serial(u64);

/// Each is zero until it is set.
#[derive(Default)]
pub(super) struct Age {
    first_version: AtomicU64,
    serial: AtomicU64,
}

impl Column {
    /// Its serial, once it has been asked for in two versions.
    pub(crate) fn serial(&self, version: u64) -> Option<Serial> {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        let Age { first_version, serial } = &self.0.age;
        if serial.load(Relaxed) == 0 {
            first_version.compare_exchange(0, version, Relaxed, Relaxed).err().filter(|&first| first != version)?;
            // Of two threads, the first wins.
            let _ = serial.compare_exchange(0, NEXT.fetch_add(1, Relaxed), Relaxed, Relaxed);
        }
        Some(Serial(serial.load(Relaxed)))
    }
}
