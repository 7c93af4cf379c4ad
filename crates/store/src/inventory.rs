//! Which files a worker has, and which of them it may vouch for.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::checkpoint::{FileName, RunKey};

/// What is known of a file that is listed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It was found on the disk.
    Unchecked,
    /// It was whole and fsynced under this stamp.
    Checked(u64),
    /// Its fsync has failed. Another would succeed and write nothing, so it must be written again.
    Unwritten,
}

/// A file in doubt stays listed, or a worker that drains would seem to have handed it over.
pub(crate) struct Inventory {
    /// See [`Holding::stamp`](crate::Holding::stamp).
    pub stamp: u64,
    /// Those that the stamp has taken account of. See [`Disk::unseen_errors`](baton_host::Disk::unseen_errors).
    pub unseen_errors: u64,
    /// Each run's are in order. Most runs have two or three, for which a tree would take five times the memory.
    pub files: BTreeMap<RunKey, Vec<(FileName, Standing)>>,
    /// The runs that had folders at the start, until those are listed. None before that is known.
    pub unlisted: Option<BTreeSet<RunKey>>,
}

impl Inventory {
    pub fn standing(&self, run: &RunKey, name: &FileName) -> Option<Standing> {
        let files = self.files.get(run)?;
        Some(files[position(files, name).ok()?].1)
    }

    pub fn is_unlisted(&self, run: &RunKey) -> bool {
        self.unlisted.as_ref().is_some_and(|runs| runs.contains(run))
    }

    pub fn names(&self, run: &RunKey) -> Vec<FileName> {
        self.files.get(run).map(|files| files.iter().map(|(name, _)| *name).collect()).unwrap_or_default()
    }

    pub fn vouches_for(&self, run: &RunKey, name: &FileName) -> bool {
        self.standing(run, name) == Some(Standing::Checked(self.stamp))
    }

    pub fn set(&mut self, run: &RunKey, name: FileName, standing: Standing) {
        let files = self.files.entry(run.clone()).or_insert_with(|| Vec::with_capacity(2));
        match position(files, &name) {
            Ok(at) => files[at].1 = standing,
            Err(at) => files.insert(at, (name, standing)),
        }
    }

    /// The disk has failed, so every file must be checked again before it counts.
    pub fn doubt_all(&mut self) {
        self.stamp = self.stamp.wrapping_add(1);
    }

    /// The disk has failed with this file. That is no news if the file was in doubt, or else one bad file would have
    /// all others read again and again.
    pub fn doubt(&mut self, run: &RunKey, name: &FileName) {
        if self.vouches_for(run, name) {
            self.doubt_all();
        }
    }

    pub fn forget(&mut self, run: &RunKey, name: &FileName) {
        if let Some(files) = self.files.get_mut(run)
            && let Ok(at) = position(files, name)
        {
            files.remove(at);
            if files.is_empty() {
                self.files.remove(run);
            }
        }
    }

    /// The file is gone or damaged, though no one has removed it.
    pub fn lose(&mut self, run: &RunKey, name: &FileName) {
        self.doubt(run, name);
        self.forget(run, name);
    }
}

fn position(files: &[(FileName, Standing)], name: &FileName) -> Result<usize, usize> {
    files.binary_search_by(|(known, _)| known.cmp(name))
}
