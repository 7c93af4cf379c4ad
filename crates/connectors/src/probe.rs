//! Lets one machine repeat a read that has failed on another, to learn whether the fault lies with the data.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{
    File, InputError, Split, format,
    root::inside,
    source,
    store::{Entry, Found, OpenFile, Store},
};

/// A probe goes to every worker, so it names only a sample of a large folder.
const MOST_NEIGHBOURS: usize = 256;
/// Links may lead in a circle.
const MOST_PARTITION_DEPTH: usize = 8;

/// A place in a pinned file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    file: File,
    offset: u64,
    /// Files that are known to belong in or below its folder.
    neighbours: Vec<String>,
}

impl Probe {
    /// For an error that reading `split` gave. There is none if the decoder refused the pinned bytes, as it would
    /// anywhere, or if a bucket did not answer, which takes too long to find out again.
    pub fn of(split: &Split, error: &InputError) -> Option<Self> {
        let (path, offset) = match error {
            InputError::Damaged { .. }
            | InputError::Columns { .. }
            | InputError::Misfit { .. }
            | InputError::Unsupported { .. }
            | InputError::TooCostly { .. }
            | InputError::Shadowed { .. }
            | InputError::Denied { .. } => return None,
            InputError::Changed { path, offset, .. } => (path, *offset),
            InputError::Path { path, .. } | InputError::Missing { path, .. } | InputError::Io { path, .. } => (path, 0),
        };
        let mut files = split.pieces.iter().map(|piece| &piece.file);
        // An error about the data root names none of the files.
        let file = files.clone().find(|file| file.path == *path).or(files.next())?;
        (!(file.is_captured() || file.slice().is_some() || file.is_object() && error.is_local())).then(|| Self {
            file: file.clone(),
            offset,
            neighbours: Vec::new(),
        })
    }

    /// Notes the paths of the files that the run has seen. If one of those is still there, this one counts as
    /// removed: its folder is then no mount point with nothing mounted on it.
    pub fn among<'a>(mut self, known: impl IntoIterator<Item = &'a str>) -> Self {
        let folder = Path::new(&self.file.path).ancestors().nth(1 + self.file.part.partition.len());
        let folder = folder.unwrap_or(Path::new(""));
        let paths = known.into_iter().filter_map(|path| inside(path).ok());
        let near = Vec::from_iter(paths.filter(|path| *path != self.file.path && Path::new(path).starts_with(folder)));
        let step = near.len().div_ceil(MOST_NEIGHBOURS).max(1);
        self.neighbours = near.into_iter().step_by(step).collect();
        self
    }

    /// The file's path in the data root.
    pub fn path(&self) -> &str {
        &self.file.path
    }

    /// Succeeds if this machine has the pinned bytes at that place.
    pub fn check(&self, root: &str) -> Result<(), InputError> {
        let path = &self.file.path;
        self.neighbours.iter().chain([path]).try_for_each(|path| inside(path).map(drop))?;
        let root = self.file.root_or(root);
        let source = source::open(root)?;
        let Some(store) = source.store() else { return Ok(()) };
        let offset = self.offset.min(self.file.bytes);
        match OpenFile::open(store, &self.file) {
            Err(InputError::Missing { .. }) if self.is_removed(store)? => {
                Err(InputError::changed(path, 0, format!("it is no longer in {root}")))
            }
            opened => opened?.read(offset, 1.min(self.file.bytes - offset)).map(drop),
        }
    }

    fn is_removed(&self, store: &dyn Store) -> Result<bool, InputError> {
        if self.file.commit().is_some() {
            // A vacuum may leave none of the files, but it leaves the log.
            let mut folders = Path::new(&self.file.path).ancestors().skip(1).filter_map(Path::to_str);
            return Ok(folders.any(|folder| matches!(source::table::kind_at(store, folder), Ok(Some(_)))));
        }
        let has_neighbour = if self.file.part.partition.is_empty() {
            store.is_removed(&self.file.path, &self.neighbours)
        } else {
            // Writers replace or drop a partition as a whole, so the other partitions must show that the input is mounted.
            self.neighbours
                .iter()
                .map(|path| store.exists(path))
                .find(|exists| *exists != Ok(false))
                .unwrap_or(Ok(false))
        };
        Ok(has_neighbour? || self.is_replaced(store)?)
    }

    /// Whether other data is where the file or its partition was, as after a job has written a table anew. A bare mount point
    /// may hold notes and markers, the data root holds other inputs, and a name that is still there may lead into a mount point.
    fn is_replaced(&self, store: &dyn Store) -> Result<bool, InputError> {
        let mut path = self.file.path.as_str();
        for _ in 0..=self.file.part.partition.len() {
            let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
            if let Some(entries) = entries(store, folder)? {
                let is_gone = entries.iter().all(|entry| entry.name != name);
                return Ok(is_gone
                    && !folder.is_empty()
                    && holds_data(store, (folder, &entries), &self.file.path, MOST_PARTITION_DEPTH)?);
            }
            path = folder;
        }
        Ok(false)
    }
}

/// None if there is no such folder in sight.
fn entries(store: &dyn Store, folder: &str) -> Result<Option<Vec<Entry>>, InputError> {
    match store.find(folder) {
        Ok(Found::Folder(entries)) => Ok(Some(entries)),
        Err(error) if error.is_transient() => Err(error),
        Ok(Found::File(_)) | Err(_) => Ok(None),
    }
}

/// Whether a data file is among the `listed` entries of the `folder`, or in their partitions.
fn holds_data(
    store: &dyn Store,
    (folder, listed): (&str, &[Entry]),
    like: &str,
    depth: usize,
) -> Result<bool, InputError> {
    let kind = |name: &str| format::of(name).map(|format| format.name());
    for Entry { name, is_folder, .. } in
        listed.iter().filter(|it| it.flaw.is_none() && !it.name.starts_with(['.', '_']))
    {
        let path = source::join(folder, name);
        let is_found = match is_folder {
            true if depth > 0 && name.contains('=') => {
                holds_data(store, (&path, &entries(store, &path)?.unwrap_or_default()), like, depth - 1)?
            }
            true => false,
            false => {
                kind(name).is_some()
                    && kind(name) == kind(like)
                    && matches!(store.find(&path), Ok(Found::File(file)) if file.bytes > 0)
            }
        };
        if is_found {
            return Ok(true);
        }
    }
    Ok(false)
}
