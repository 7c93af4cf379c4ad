//! Makes the names in folders durable, on a disk whose fsync may fail.
//!
//! The kernel reports a failure to write a folder once, to whoever asks first, and does not try again. Every name that was
//! waiting in it is then in doubt, and so is a new folder's own name. So one failure fails all the work that is under
//! way, each piece of which takes its names back. No other begins until that is done. An fsync that succeeds counts
//! only once those that overlapped it have ended, as one of them may have been given its error.

use std::{collections::BTreeSet, fs::File, io, path::Path};

use parking_lot::{Condvar, Mutex, MutexGuard};

#[derive(Default)]
pub(crate) struct Namings {
    state: Mutex<State>,
    sync_ended: Condvar,
}

#[derive(Default)]
struct State {
    under_way: usize,
    has_failed: bool,
    /// How many fsyncs have begun, and the numbers of those that have not ended.
    syncs: u64,
    open_syncs: BTreeSet<u64>,
}

/// One piece of such work, from before it changes a name until that is durable or undone.
pub(crate) struct Naming<'a>(&'a Namings);

impl Namings {
    pub fn begin(&self) -> io::Result<Naming<'_>> {
        let mut state = self.state.lock();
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
            let folder = File::open(folder)?;
            self.note_outcome(|| folder.sync_all())?;
        }
        let mut state = self.0.state.lock();
        let last = state.syncs;
        self.0.sync_ended.wait_while(&mut state, |state| state.open_syncs.first().is_some_and(|&open| open <= last));
        state.check()
    }

    fn note_outcome(&self, fsync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut state = self.0.state.lock();
        state.syncs += 1;
        let number = state.syncs;
        state.open_syncs.insert(number);
        let outcome = MutexGuard::unlocked(&mut state, fsync);
        state.open_syncs.remove(&number);
        state.has_failed |= outcome.is_err();
        self.0.sync_ended.notify_all();
        outcome
    }
}

impl Drop for Naming<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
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

#[test]
fn a_failure_that_is_slow_to_be_noted_still_fails_the_others() {
    let (namings, dir) = (Namings::default(), tempfile::tempdir().unwrap());
    let (unlucky, other) = (namings.begin().unwrap(), namings.begin().unwrap());
    std::thread::scope(|scope| {
        let mut overtaker = None;
        let _ = unlucky.note_outcome(|| {
            overtaker = Some(scope.spawn(|| other.sync([dir.path()])));
            std::thread::sleep(std::time::Duration::from_millis(300));
            Err(io::Error::other("the disk has failed"))
        });
        assert!(overtaker.unwrap().join().unwrap().is_err());
    });
}
