//! The folder that `--out` names.
//!
//! ```text
//! sinks/<sink>/000000000001-000000000007.parquet    versions 1 to 7; each file begins where the one before ended
//! state/<table>/...
//! .baton/run.json        whose output this is
//! .baton/show.json       what that run was given, as `baton show --json` prints it
//! .baton/progress.json   how far past their last files the tables are known to have no rows
//! .baton/lock, .baton/tmp/
//! ```
//!
//! The files' names are the record of what has been written, so a kill at any moment leaves nothing to repair, and a
//! file that has appeared is never changed or removed. All access goes through `folder`, which cannot leave it.

mod encode;
mod folder;
mod notes;
mod numbers;
mod table;
#[cfg(test)]
mod tests;

use std::{
    fs::{self, File, TryLockError},
    io::Write,
    path::Path,
};

use baton_protocol::{
    Version,
    checkpoint::SinkBatch,
    provenance::Provenance,
    view::{EmptyTables, Page},
};
use bytes::Bytes;
use folder::{Folder, failed};
use notes::{Owner, ProgressNote};
use serde::Serialize;
use table::Table;

use crate::Error;

const KINDS: [&str; 2] = ["sinks", "state"];
const OWN: &str = ".baton";
const OWNER: &str = "run.json";
const PROGRESS: &str = "progress.json";
const PROVENANCE: &str = "show.json";
const DRAFTS: &str = "tmp";

/// Gets the rows of some batches of the sink at this position. Each batch comes with the page that has listed it.
pub(crate) type Fetch<'a> = &'a (dyn Fn(usize, &[(&Page, &SinkBatch)]) -> Fetched + Sync);

/// The wire form of each of those, in order.
pub(crate) type Fetched = Box<dyn Iterator<Item = Result<Bytes, Error>>>;

/// A folder of one run's output, locked against other writers.
pub struct Output {
    root: Folder,
    own: Folder,
    drafts: Folder,
    owner: Option<Owner>,
    /// The one that the pages come from.
    pub(crate) cluster: Option<String>,
    /// The run whose output goes as soon as the new one is known to exist.
    replaced: Option<Owner>,
    tables: Vec<Table>,
    /// Every table without its rows, once a page has come.
    columns: Option<EmptyTables>,
    /// Whether the folder was made for this.
    is_new: bool,
    _lock: File,
}

impl Output {
    /// Opens or makes the folder for the run `id`, and refuses one that holds anything else's output.
    pub fn open(root: &Path, id: &str) -> Result<Self, Error> {
        let mut output = Self::lock(root)?;
        output.owner = output.read_owner()?;
        match &output.owner {
            Some(owner) if owner.id != id => return Err(taken(root, &format!("the output of the run `{}`", owner.id))),
            Some(_) => output.open_tables()?,
            None => output.refuse_other_files()?,
        }
        Ok(output)
    }

    /// Opens or makes the folder for a new run. An earlier run's output stays until the new one's first page comes, so
    /// a submission that is refused destroys nothing.
    pub fn replacing(root: &Path) -> Result<Self, Error> {
        let mut output = Self::lock(root)?;
        output.replaced = output.read_owner()?;
        output.refuse_other_files()?;
        Ok(output)
    }

    fn lock(path: &Path) -> Result<Self, Error> {
        let is_new = !path.exists();
        let root = Folder::open(path)?;
        let own = root.folder(OWN)?;
        let _lock = wait_for_lock(own.lock_file("lock")?, path)?;
        own.remove(DRAFTS)?;
        let drafts = own.folder(DRAFTS)?;
        Ok(Self {
            root,
            own,
            drafts,
            owner: None,
            cluster: None,
            replaced: None,
            tables: Vec::new(),
            columns: None,
            is_new,
            _lock,
        })
    }

    fn read_owner(&self) -> Result<Option<Owner>, Error> {
        self.own.read(OWNER)?.map(|text| Owner::parse(&text).ok_or_else(|| self.damaged())).transpose()
    }

    fn refuse_other_files(&self) -> Result<(), Error> {
        for kind in KINDS {
            let Some(folder) = self.root.existing(kind)? else { continue };
            for name in folder.names()? {
                let is_replaced = self.replaced.iter().flat_map(Owner::tables).any(|table| table == (kind, &name));
                // What an earlier replacement has left alone must not stop this one.
                let has_others = match is_replaced || self.replaced.is_some() && folder.existing(&name).is_ok() {
                    true => table::has_strange_files(&folder, &name, is_replaced)?,
                    false => folder.has_files_in(&name, |_| true)?,
                };
                if has_others {
                    return Err(taken(self.root.path(), "other files under sinks/ or state/"));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn may_be_from_another_cluster(&self) -> bool {
        self.cluster.is_some() && self.owner.as_ref().is_some_and(|owner| owner.cluster != self.cluster)
    }

    /// Whether it holds the run with this uid.
    pub fn is_of(&self, uid: &str) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.uid == uid)
    }

    /// Whether it says which cluster its rows have come from.
    pub fn names_its_cluster(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.cluster.is_some())
    }

    /// Lets another cluster carry on, whose rows have proved to be the same.
    pub fn accept_cluster(&mut self) -> Result<(), Error> {
        self.owner.iter_mut().for_each(|owner| owner.cluster = self.cluster.clone());
        self.owner.iter().try_for_each(|owner| self.write_note(OWNER, owner))
    }

    /// As the user has named it.
    pub fn path(&self) -> &Path {
        self.root.path()
    }

    /// A folder on the same disk, which the next writer empties.
    pub fn spare_folder(&self) -> &Path {
        self.drafts.path()
    }

    /// The folder of each table, and the last version that it has.
    pub fn last_versions(&self) -> impl Iterator<Item = (String, Version)> {
        self.tables.iter().map(|table| (table.path(), table.progress().seen))
    }

    /// The first version that some table lacks.
    pub(crate) fn next_version(&self) -> Version {
        self.tables.iter().map(|table| table.progress().seen).min().unwrap_or(0) + 1
    }

    /// Adds consecutive pages, as at most one file for each table. Tells how many rows of sinks were new.
    pub(crate) fn write(&mut self, pages: &[Page], fetch: Fetch) -> Result<u64, Error> {
        let Some(first) = pages.first() else { return Ok(0) };
        self.claim(first)?;
        if pages.iter().all(|page| page.versions.is_empty()) {
            return Ok(0);
        }
        let rows = side_by_side(&mut self.tables, |table| {
            let rows = table.append(&self.root, &self.drafts, pages, fetch)?;
            Ok(if table.is_sink() { rows } else { 0 })
        })?;
        self.note_progress();
        Ok(rows)
    }

    /// Keeps what the run was given. A page must have been written first.
    pub(crate) fn keep(&self, provenance: &Provenance) -> Result<(), Error> {
        if self.owner.as_ref().is_none_or(|owner| owner.uid != provenance.uid) {
            return Err(taken(self.root.path(), &format!("the output of another run named {}", provenance.id)));
        }
        self.write_note(PROVENANCE, provenance)
    }

    /// Gives an empty file to each table that has none.
    pub(crate) fn finish(mut self) -> Result<(), Error> {
        if let Some(columns) = &self.columns {
            self.tables.iter_mut().try_for_each(|table| table.ensure_file(&self.root, &self.drafts, columns))?;
        }
        Ok(())
    }

    fn claim(&mut self, page: &Page) -> Result<(), Error> {
        let run = Owner::of(page, self.cluster.clone().or_else(|| self.owner.as_ref()?.cluster.clone()));
        match &self.owner {
            Some(owner) if *owner == run => {}
            Some(owner) if owner.uid == run.uid && self.may_be_from_another_cluster() => {
                return Err(taken(self.root.path(), "another cluster's output of this run"));
            }
            Some(owner) if owner.uid == run.uid => return Err(self.damaged()),
            Some(owner) => {
                return Err(taken(self.root.path(), &format!("the output of another run named {}", owner.id)));
            }
            None => {
                self.own.remove(PROVENANCE)?;
                for (kind, name) in self.replaced.iter().flat_map(Owner::tables) {
                    table::remove(&self.root.folder(kind)?, name)?;
                }
                self.own.remove(PROGRESS)?;
                self.write_note(OWNER, &run)?;
                self.owner = Some(run);
                self.open_tables()?;
            }
        }
        self.columns.get_or_insert_with(|| page.columns.clone());
        Ok(())
    }

    fn open_tables(&mut self) -> Result<(), Error> {
        let Some(owner) = &self.owner else { return Ok(()) };
        for kind in KINDS {
            self.root.folder(kind)?;
        }
        let noted = ProgressNote::parse(&self.own.read(PROGRESS)?.unwrap_or_default(), owner);
        let tables = owner
            .tables()
            .map(|(kind, name)| Table::open(&self.root, (kind, name), owner.forked_at.unwrap_or(0), &noted));
        self.tables = tables.collect::<Result<_, _>>()?;
        Ok(())
    }

    /// This only spares the next reader some fetching, so it may be lost or fail.
    fn note_progress(&self) {
        if let Some(owner) = &self.owner
            && self.tables.iter().any(|table| table.progress().seen > table.progress().in_files)
        {
            let tables = self.tables.iter().map(|table| (table.path(), table.progress())).collect();
            let _ = self.write_note(PROGRESS, &ProgressNote::new(owner, tables));
        }
    }

    fn write_note(&self, name: &str, note: &impl Serialize) -> Result<(), Error> {
        let (text, path) = (serde_json::to_vec(note).expect("a note is plain data"), self.own.path().join(name));
        self.own.publish(name, (&self.drafts, name), |mut file| file.write_all(&text).map_err(failed(&path)))
    }

    fn damaged(&self) -> Error {
        let (file, root) = (self.own.path().join(OWNER), self.root.path());
        Error::Output(format!("{} is damaged; remove {}, or choose another --out", file.display(), root.display()))
    }
}

impl Drop for Output {
    /// A run that was refused leaves nothing behind.
    fn drop(&mut self) {
        if matches!(self.own.read(OWNER), Ok(None)) {
            let _ = self.root.remove(OWN);
            if self.is_new {
                let _ = fs::remove_dir(self.root.path());
            }
        }
    }
}

/// The sum of `work` over the tables, on several threads, since most of the time goes in waiting for the disk.
fn side_by_side(tables: &mut [Table], work: impl Fn(&mut Table) -> Result<u64, Error> + Sync) -> Result<u64, Error> {
    let tables_each = tables.len().div_ceil(16).max(1);
    std::thread::scope(|scope| {
        let threads: Vec<_> = tables
            .chunks_mut(tables_each)
            .map(|chunk| scope.spawn(|| chunk.iter_mut().map(&work).sum::<Result<u64, Error>>()))
            .collect();
        // All are joined, also after an error: glibc may crash if a thread is detached as it ends.
        let outcomes = Vec::from_iter(threads.into_iter().map(|thread| thread.join()));
        outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).sum()
    })
}

fn wait_for_lock(file: File, root: &Path) -> Result<File, Error> {
    // A writer that was killed a moment ago holds the lock until its last write has returned.
    for _ in 0..500 {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(std::time::Duration::from_millis(10)),
            // Some network file systems have no locks.
            Ok(()) | Err(TryLockError::Error(_)) => return Ok(file),
        }
    }
    Err(Error::Output(format!("another command is writing to {}; let it end, or choose another --out", root.display())))
}

fn taken(root: &Path, what: &str) -> Error {
    Error::Output(format!("{} already holds {what}; remove it, or choose another --out", root.display()))
}
