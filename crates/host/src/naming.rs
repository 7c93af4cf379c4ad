//! Makes the names in folders durable, on a disk whose fsync may fail.
//!
//! The kernel reports a failure to write a folder once, to whoever asks first, and does not try again. Every name that was
//! waiting in it is then in doubt, and so is a new folder's own name. So one failure fails all the work that is under
//! way, each piece of which takes its names back. No other begins until that is done.

use std::{fs::File, io, path::Path};

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Namings(Mutex<State>);

#[derive(Default)]
struct State {
    under_way: usize,
    has_failed: bool,
}

/// One piece of such work, from before it changes a name until that is durable or undone.
pub(crate) struct Naming<'a>(&'a Namings);

impl Namings {
    pub fn begin(&self) -> io::Result<Naming<'_>> {
        let mut state = self.0.lock();
        state.check()?;
        state.under_way += 1;
        Ok(Naming(self))
    }
}

impl State {
    fn check(&self) -> io::Result<()> {
        if self.has_failed { Err(io::Error::other("the fsync of a folder has just failed")) } else { Ok(()) }
    }
}

impl Naming<'_> {
    pub fn sync(&self, folders: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
        for folder in folders {
            File::open(folder)?.sync_all().inspect_err(|_| self.0.0.lock().has_failed = true)?;
        }
        self.0.0.lock().check()
    }
}

impl Drop for Naming<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.under_way -= 1;
        state.has_failed &= state.under_way > 0;
    }
}

#[test]
fn one_failure_fails_all_that_is_under_way_and_nothing_after_it() {
    let (namings, dir) = (Namings::default(), tempfile::tempdir().unwrap());
    let (unlucky, other) = (namings.begin().unwrap(), namings.begin().unwrap());
    // It can be opened, and not fsynced.
    assert!(unlucky.sync(["/dev/null"]).is_err());
    drop(unlucky);
    assert!(other.sync([dir.path()]).is_err() && namings.begin().is_err());
    drop(other);
    assert!(namings.begin().unwrap().sync([dir.path()]).is_ok());
}
