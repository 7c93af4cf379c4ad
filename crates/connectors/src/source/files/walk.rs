//! Finds the data files below a folder: through its partition folders, or wherever a glob leads.

use std::collections::BTreeMap;

use super::{
    glob::{Glob, Progress},
    names::{self, Kind, join},
    tables,
};
use crate::{
    InputError,
    error::Result,
    listing::{self, ListedBytes},
    parallel,
    store::{Entry, Found, Stat, Store},
};

/// Of a bucket, so many folders are looked at side by side.
const FOLDERS_AT_ONCE: usize = 16;
/// The limit on a listing is checked after so many.
const FOLDERS_PER_STEP: usize = 256;

struct Folder {
    path: String,
    /// `None` if all of the folder belongs to the input.
    progress: Option<Progress>,
}

#[derive(Default)]
struct Contents {
    files: Vec<(String, Stat)>,
    folders: Vec<Folder>,
}

/// The data files in and below the folder `top`, which has these `entries`, in the order of their paths.
pub(super) fn data_files(
    store: &dyn Store,
    top: &str,
    entries: Vec<Entry>,
    glob: Option<&Glob>,
) -> Result<Vec<(String, Stat)>> {
    let start = Folder { path: top.into(), progress: glob.map(Glob::start) };
    let Contents { mut files, mut folders } = sort_out(store, &start, entries, glob)?;
    let (mut places, mut bytes) =
        (Places { store, top, folders: BTreeMap::new(), real_top: None }, ListedBytes::default());
    while !folders.is_empty() {
        let step = folders.split_off(folders.len().saturating_sub(FOLDERS_PER_STEP));
        step.iter().try_for_each(|folder| places.enter(&folder.path))?;
        let threads = if store.is_remote() { FOLDERS_AT_ONCE.min(step.len()) } else { 1 };
        let visit = |folder: &Folder| match store.find(&folder.path) {
            Ok(Found::Folder(entries)) => sort_out(store, folder, entries, glob),
            // Some stores go on naming a prefix after its last object has been deleted.
            Ok(Found::File(_)) | Err(InputError::Missing { .. }) if store.is_remote() => Ok(Contents::default()),
            Ok(Found::File(_)) | Err(InputError::Missing { .. }) => {
                Err(InputError::unsettled(&folder.path, "it was removed just now"))
            }
            Err(error) => Err(error),
        };
        for contents in parallel::map_on(threads, &step, visit) {
            let contents = contents?;
            bytes.add_paths(top, contents.files.iter().map(|(path, _)| path))?;
            files.extend(contents.files);
            folders.extend(contents.folders);
        }
    }
    files.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
    names::check_one_format(top, files.iter().map(|(path, _)| path))?;
    Ok(files)
}

fn sort_out(store: &dyn Store, folder: &Folder, mut entries: Vec<Entry>, glob: Option<&Glob>) -> Result<Contents> {
    listing::check(&folder.path, &entries)?;
    entries.sort_unstable();
    tables::check_is_none(store, &folder.path, &entries)?;
    let (mut paths, mut folders) = (Vec::new(), Vec::new());
    for entry in &entries {
        let path = join(&folder.path, &entry.name);
        let kind = || names::kind_of(entry).map_err(|why| InputError::path(&folder.path, format!("holds {why}")));
        let step = glob.zip(folder.progress.as_ref()).map(|(glob, progress)| glob.step(progress, entry));
        let (kind, progress) = match step {
            None => (kind()?, None),
            Some((_, Some(onward))) if !names::is_private_folder(entry) => (Kind::Folder, Some(onward)),
            Some((true, _)) if entry.is_folder && !names::is_private_folder(entry) => (Kind::Folder, None),
            Some((false, None)) => continue,
            Some(_) => (kind()?, None),
        };
        match (kind, entry.flaw) {
            (Kind::NoRows, _) => {}
            (_, Some(flaw)) => return Err(InputError::path(&path, flaw)),
            (Kind::Data, None) => paths.push(path),
            (Kind::Folder, None) => folders.push(Folder { path, progress }),
        }
    }
    let stats = if paths.is_empty() { Vec::new() } else { store.stat(&folder.path, &paths)? };
    assert_eq!(paths.len(), stats.len(), "a store describes every file");
    Ok(Contents { files: paths.into_iter().zip(stats).collect(), folders })
}

/// Where the folders of a walk really are. A symbolic link may lead in a circle, or into a table.
struct Places<'a> {
    store: &'a dyn Store,
    top: &'a str,
    real_top: Option<String>,
    /// Their paths, by their real locations.
    folders: BTreeMap<String, String>,
}

impl Places<'_> {
    fn enter(&mut self, path: &str) -> Result<()> {
        let real_location = |path| self.store.locations(path).map(|mut both| both.pop().unwrap_or_default());
        let real_top = match &self.real_top {
            Some(known) => known,
            None => self.real_top.insert(real_location(self.top)?),
        };
        let real = real_location(path)?;
        if !std::path::Path::new(&real).starts_with(real_top) || !real.ends_with(&path[self.top.len()..]) {
            tables::check_outside(self.store, path, "")?;
        }
        let earlier = if real == *real_top { Some(self.top.into()) } else { self.folders.insert(real, path.into()) };
        match earlier {
            Some(other) => Err(InputError::path(
                path,
                format!("is the same folder as `{other}`, so its rows would be read twice; remove the link"),
            )),
            None => Ok(()),
        }
    }
}
