//! The folder that `--out` names.
//!
//! ```text
//! sinks/<sink>/000000000001-000000000007.parquet    versions 1 to 7; each file begins where the one before ended
//! state/<table>/...
//! .baton/run.json        whose output this is
//! .baton/progress.json   how far past their last files the tables are known to have no rows
//! .baton/lock, .baton/tmp/
//! ```
//!
//! The files' names are the record of what has been written, so a kill at any moment leaves nothing to repair, and a
//! file that has appeared is never changed or removed.

mod encode;
mod numbers;
mod table;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use baton_protocol::{
    Version,
    checkpoint::SinkBatch,
    view::{EmptyTables, NamedTable, Page},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use table::{Progress, Table};

use crate::Error;

const OWN: &str = ".baton";
const OWNER: &str = ".baton/run.json";
const PROGRESS: &str = ".baton/progress.json";
const TEMPORARY: &str = ".baton/tmp";

/// Gets the rows of some batches of the sink at this position. Each batch comes with the page that has listed it.
pub(crate) type Fetch<'a> = &'a (dyn Fn(usize, &[(&Page, &SinkBatch)]) -> Fetched + Sync);

/// The wire form of each of those, in order.
pub(crate) type Fetched = Box<dyn Iterator<Item = Result<Bytes, Error>>>;

/// A folder of one run's output, locked against other writers.
pub struct Output {
    root: PathBuf,
    owner: Option<Owner>,
    tables: Vec<Table>,
    /// Every table without its rows, once a page has come.
    columns: Option<EmptyTables>,
    /// Whether the folder was made for this.
    is_new: bool,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
struct Owner {
    id: String,
    uid: String,
    /// Each table's folder, such as `sinks/review_queue`.
    tables: Vec<String>,
}

impl Output {
    /// Opens or makes the folder for the run `id`, and refuses one that holds anything else's output.
    pub fn open(root: &Path, id: &str) -> Result<Self, Error> {
        let is_new = !root.exists();
        let _lock = lock(root)?;
        let owner = read_json(&root.join(OWNER));
        let mut output = Self { root: root.to_owned(), owner, tables: Vec::new(), columns: None, is_new, _lock };
        match &output.owner {
            Some(owner) if owner.id != id => return Err(taken(root, &format!("the output of the run `{}`", owner.id))),
            None if holds_files(&root.join("sinks")) || holds_files(&root.join("state")) => {
                return Err(taken(root, "other files under sinks/ or state/"));
            }
            _ => {}
        }
        remove(&root.join(TEMPORARY))?;
        fs::create_dir(root.join(TEMPORARY)).map_err(failed(root))?;
        output.open_tables()?;
        Ok(output)
    }

    /// Removes an earlier run's output from the folder, and nothing else.
    pub fn clear(root: &Path) -> Result<(), Error> {
        let _lock = lock(root)?;
        let Some(owner) = read_json::<Owner>(&root.join(OWNER)) else { return Ok(()) };
        for table in &owner.tables {
            remove(&root.join(table))?;
        }
        [PROGRESS, OWNER].iter().try_for_each(|file| remove(&root.join(file)))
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
            let rows = table.append(pages, fetch)?;
            Ok(if table.is_sink() { rows } else { 0 })
        })?;
        self.note_progress();
        Ok(rows)
    }

    /// Gives an empty file to each table that has none.
    pub(crate) fn finish(mut self) -> Result<(), Error> {
        if let Some(columns) = &self.columns {
            self.tables.iter_mut().try_for_each(|table| table.ensure_file(columns))?;
        }
        Ok(())
    }

    fn claim(&mut self, page: &Page) -> Result<(), Error> {
        let status = &page.status;
        match &self.owner {
            Some(owner) if owner.uid == status.uid => {}
            Some(owner) => return Err(taken(&self.root, &format!("the output of another run named {}", owner.id))),
            None => {
                let folders = |kind: &str, tables: &[NamedTable]| -> Vec<String> {
                    tables.iter().map(|table| format!("{kind}/{}", table.name)).collect()
                };
                let tables = [folders("sinks", &page.columns.sinks), folders("state", &page.columns.state)].concat();
                let owner = Owner { id: status.id.clone(), uid: status.uid.clone(), tables };
                remove(&self.root.join(PROGRESS))?;
                let text = serde_json::to_vec(&owner).expect("an owner is plain data");
                let temporary = self.root.join(TEMPORARY).join("run");
                let path = self.root.join(OWNER);
                publish(&temporary, &path, |mut file| file.write_all(&text).map_err(failed(&path)))?;
                self.owner = Some(owner);
                self.open_tables()?;
            }
        }
        self.columns.get_or_insert_with(|| page.columns.clone());
        Ok(())
    }

    fn open_tables(&mut self) -> Result<(), Error> {
        let Some(owner) = &self.owner else { return Ok(()) };
        for kind in ["sinks", "state"] {
            fs::create_dir_all(self.root.join(kind)).map_err(failed(&self.root))?;
        }
        let noted: BTreeMap<String, Progress> = read_json(&self.root.join(PROGRESS)).unwrap_or_default();
        for (index, name) in owner.tables.iter().enumerate() {
            let temporary = self.root.join(TEMPORARY).join(index.to_string());
            self.tables.push(Table::open(&self.root, name, temporary, noted.get(name))?);
        }
        Ok(())
    }

    /// This only spares the next reader some fetching, so it may be lost, torn or fail.
    fn note_progress(&self) {
        if self.tables.iter().any(|table| table.progress().seen > table.progress().in_files) {
            let noted: BTreeMap<_, _> = self.tables.iter().map(|table| (table.name(), table.progress())).collect();
            let _ = fs::write(self.root.join(PROGRESS), serde_json::json!(noted).to_string());
        }
    }
}

impl Drop for Output {
    /// A run that was refused leaves nothing behind.
    fn drop(&mut self) {
        if self.owner.is_none() {
            let _ = fs::remove_dir_all(self.root.join(OWN));
            if self.is_new {
                let _ = fs::remove_dir(&self.root);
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
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).sum()
    })
}

/// Makes a file appear whole or not at all, also across a power cut.
fn publish(temporary: &Path, path: &Path, fill: impl FnOnce(&File) -> Result<(), Error>) -> Result<(), Error> {
    let file = File::create(temporary).map_err(failed(path))?;
    fill(&file).inspect_err(|_| drop(fs::remove_file(temporary)))?;
    file.sync_data().and_then(|()| fs::rename(temporary, path)).map_err(failed(path))
}

fn lock(root: &Path) -> Result<File, Error> {
    fs::create_dir_all(root.join(OWN)).map_err(failed(root))?;
    let file = File::create(root.join(OWN).join("lock")).map_err(failed(root))?;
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

fn holds_files(folder: &Path) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|entry| !entry.file_type().is_ok_and(|kind| kind.is_dir()) || holds_files(&entry.path()))
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn remove(path: &Path) -> Result<(), Error> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failed(path)(error)),
        _ => Ok(()),
    }
}

fn taken(root: &Path, what: &str) -> Error {
    Error::Output(format!("{} already holds {what}; remove it, or choose another --out", root.display()))
}

fn failed(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::Output(format!("cannot write {}: {error}", path.display()))
}
