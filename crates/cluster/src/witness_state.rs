//! A witness's [`WitnessState`], in memory and on its disk. Two files take turns, as a power cut may tear the one that
//! is being written.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use baton_host::{Disk, Shared, is_stall};
use baton_protocol::{
    recovery::{Revocations, TermNumber, WitnessState},
    stored,
};

use crate::read_back::ReadBack;

pub(crate) struct StoredState {
    disk: Arc<dyn Disk>,
    /// Whether the disk has been read, and the newest state, which may not be written yet.
    newest: Shared<(bool, WitnessState)>,
    /// How many writes there have been, and what the last one wrote. It is locked for the whole of a write.
    written: tokio::sync::Mutex<(u64, WitnessState)>,
    /// Whether [`WitnessState::is_enrolled`] is on disk, or the disk has failed to take it.
    is_enrolled: Shared<bool>,
    has_stored_members: AtomicBool,
}

impl StoredState {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (newest, written, is_enrolled, has_stored_members) = Default::default();
        Self { disk, newest, written, is_enrolled, has_stored_members }
    }

    /// Recalls what an earlier process wrote. This comes before all else.
    pub async fn read_disk(&self, read_back: &ReadBack) -> WitnessState {
        let (mut written, mut is_fsynced) = (self.written.lock().await, true);
        for path in [path(0), path(1)] {
            let found = read_back
                .insist(&path, || self.disk.read(&path))
                .await
                .and_then(|bytes| stored::unseal::<(u64, WitnessState)>(&bytes));
            if let Some(found) = found.filter(|found| found.0 > written.0) {
                // The earlier process may have died before its fsync, and the other file is written over next.
                is_fsynced = self.disk.sync(&path).await.is_ok();
                *written = found;
            }
        }
        self.has_stored_members.store(!written.1.members.is_empty(), Relaxed);
        self.newest.update(|newest| *newest = (true, written.1.clone()));
        self.is_enrolled.update(|is_enrolled| *is_enrolled = written.1.is_enrolled);
        // What could not be fsynced does not count as written, so the next update writes it again.
        if is_fsynced { written.1.clone() } else { std::mem::take(&mut written.1) }
    }

    pub async fn get(&self) -> WitnessState {
        self.peek(Clone::clone).await
    }

    pub async fn peek<R>(&self, look: impl Fn(&WitnessState) -> R) -> R {
        self.newest.wait(|(is_read, state)| is_read.then(|| look(state))).await
    }

    /// Looks at an empty state if the disk has not been read.
    pub fn try_peek<R>(&self, look: impl FnOnce(&WitnessState) -> R) -> R {
        self.newest.peek(|(_, state)| look(state))
    }

    pub async fn until_enrolled(&self) {
        self.is_enrolled.until(|is_enrolled| *is_enrolled).await;
    }

    /// Whether the disk has been found with, or has taken, the names of some members.
    pub fn has_stored_members(&self) -> bool {
        self.has_stored_members.load(Relaxed)
    }

    /// See [`WitnessState::promised`]. It is 0 until the disk has been read.
    pub fn promised(&self) -> TermNumber {
        self.try_peek(|state| state.promised)
    }

    /// See [`WitnessState::origins`]. There are none until the disk has been read.
    pub fn origins(&self) -> BTreeSet<u64> {
        self.newest.peek(|(_, state)| state.origins.clone())
    }

    /// Makes a promise in memory alone. The disk must have been read.
    pub fn raise_promise(&self, term: TermNumber) {
        self.newest.update(|(_, state)| state.promised = state.promised.max(term));
    }

    /// Merges in these revocations, in memory alone until the next update. Gives all that are known.
    pub async fn note_revocations(&self, list: &Revocations) -> Revocations {
        self.peek(|_| ()).await;
        self.newest.update(|(_, state)| {
            for (name, &up_to_ms) in list {
                let known = state.revoked.entry(name.clone()).or_default();
                *known = up_to_ms.max(*known);
            }
            state.revoked.clone()
        })
    }

    /// Changes the state, in memory alone until the next update.
    pub async fn edit(&self, change: impl FnOnce(&mut WitnessState)) {
        self.peek(|_| ()).await;
        self.newest.update(|(_, state)| change(state));
    }

    /// Changes the state, and returns once it is fsynced. One write serves all that have been waiting.
    pub async fn update(&self, change: impl FnOnce(&mut WitnessState)) -> io::Result<()> {
        self.edit(change).await;
        let mut written = self.written.lock().await;
        let next = (written.0 + 1, self.get().await);
        if next.1 == written.1 && !self.is_spoilt(&written).await? {
            return Ok(());
        }
        let path = path(next.0);
        let outcome = self.disk.write_durably(&path, stored::seal(&next)).await;
        self.is_enrolled.update(|is_enrolled| *is_enrolled = next.1.is_enrolled);
        self.has_stored_members.fetch_or(outcome.is_ok() && !next.1.members.is_empty(), Relaxed);
        outcome.map(|()| *written = next)
    }

    /// Whether the last write that succeeded can still be read, and is such.
    pub async fn is_on_disk(&self, is_such: impl Fn(&WitnessState) -> bool) -> bool {
        let written = self.written.lock().await;
        is_such(&written.1) && self.disk.read(&path(written.0)).await.is_ok_and(|bytes| holds(&bytes, &written))
    }

    /// Whether the disk has lost or damaged the last write. A silent one does not tell.
    async fn is_spoilt(&self, written: &(u64, WitnessState)) -> io::Result<bool> {
        match self.disk.read(&path(written.0)).await {
            Ok(bytes) => Ok(!holds(&bytes, written)),
            Err(error) if is_stall(&error) => Err(error),
            Err(error) => Ok(error.kind() == io::ErrorKind::NotFound),
        }
    }
}

/// An earlier release has written the same state as other bytes.
fn holds(file: &[u8], written: &(u64, WitnessState)) -> bool {
    stored::unseal(file).as_ref() == Some(written)
}

fn path(write: u64) -> String {
    format!("records/witness-state/{}", write % 2)
}
