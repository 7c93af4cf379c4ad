//! A table in a folder is pinned like plain files, as each machine may have a copy of its own. But its log says which files
//! it has, so they are listed only once it has been surveyed.

use baton_digest::Digest;

use crate::{
    File, InputError, InputSpec, Snapshot,
    error::Result,
    file::{Revision, fingerprint},
    format::sandboxed::encode,
    root::inside,
    source::{self, delta, iceberg, join},
    store::{Found, Stat, Store, folder::on_one_helper},
};

impl Snapshot {
    /// Whether it is a table with a log, and has files in a folder.
    pub fn is_table_in_folder(&self) -> bool {
        self.files.first().is_some_and(|file| file.commit().is_some() && !file.is_object())
    }

    /// Whether it is a table with a log, and has files in a bucket.
    pub fn is_table_in_bucket(&self) -> bool {
        self.files.first().is_some_and(|file| file.commit().is_some() && file.is_object())
    }

    /// Of a table. It is the same on every machine that has a true copy.
    pub fn manifest_digest(&self) -> Digest {
        let files = self.files.iter().map(|file| encode(&(&file.revision, &file.part)));
        self.shown_digest("", &self.files).then(Digest::of_parts(files))
    }

    /// Whether no file can have one of its columns under the name of another. Pins tell columns apart only by name.
    pub fn stores_columns_by_name(&self) -> bool {
        let schema = self.schema();
        let mut columns = self.mapping.stored.iter().flatten().zip(schema.fields());
        columns.all(|(stored, field)| stored.name == *field.name() && stored.id.is_none() && stored.aliases.is_empty())
    }

    /// Its files, with the digests of what [`list_logged`] and [`crate::digest`] have made of them, in the same order.
    pub fn logged_with(&self, pinned: Vec<File>) -> Vec<File> {
        let is_by_name = self.stores_columns_by_name();
        let with_commit = |(logged, mut file): (&File, File)| {
            assert_eq!(logged.path, file.path, "both lists are sorted");
            if let (Some(modified_ms), Revision::Contents(digests)) = (logged.commit(), &mut file.revision) {
                if let Some(by_column) = &mut digests.by_column {
                    by_column.stamp = None;
                    by_column.columns.retain(|_, _| is_by_name);
                }
                file.revision = Revision::LoggedContents { modified_ms, digests: digests.clone() };
            }
            file
        };
        self.files.iter().zip(pinned).map(with_commit).collect()
    }
}

/// Another machine has the same only if it sees the very same log, with no commit more or less.
/// Those after the `spec`'s version do not count.
pub fn log_stamp(root: &str, spec: &InputSpec) -> Result<u128, InputError> {
    let version = spec.version;
    in_store(root, &inside(&spec.path)?, move |store, path| {
        if iceberg::is_metadata(path) {
            return Ok(fingerprint(stat(store, path)?.revision));
        }
        let is_delta = store.exists(&join(path, delta::LOG))?;
        let log = join(path, if is_delta { delta::LOG } else { iceberg::METADATA });
        let Found::Folder(mut entries) = store.find(&log)? else { return Err(InputError::path(&log, "is no folder")) };
        entries.retain(|entry| !entry.is_folder && !entry.name.starts_with('.') && !entry.name.ends_with(".tmp"));
        if let Some(last) = version {
            let number = |name: &str| name.split('.').next()?.parse::<u64>().ok();
            let list = format!("snap-{last}-");
            let is_needed = |name: &str| match is_delta {
                true => number(name).is_some_and(|number| number <= last),
                false => name.starts_with(&list),
            };
            // Without any file, all copies would have one stamp.
            if entries.iter().any(|entry| is_needed(&entry.name)) {
                entries.retain(|entry| is_needed(&entry.name));
            }
        }
        entries.sort_unstable();
        stamp(store, &Vec::from_iter(entries.iter().map(|entry| join(&log, &entry.name))))
    })
}

/// Another machine has the same only if it sees these very `files` of a table.
pub fn files_stamp(root: &str, files: &[File]) -> Result<u128, InputError> {
    let paths = Vec::from_iter(files.iter().filter(|file| !file.is_pruned()).map(|file| file.path.clone()));
    in_store(root, root, move |store, _| stamp(store, &paths))
}

/// A table's `files`. Those that are read and have no digests are as a listing would give them.
pub fn list_logged(root: &str, files: &[File]) -> Result<Vec<File>, InputError> {
    let mut files = files.to_vec();
    in_store(root, root, move |store, _| {
        let paths = Vec::from_iter(files.iter().filter(|file| is_unpinned(file)).map(|file| file.path.clone()));
        for (file, found) in files.iter_mut().filter(|file| is_unpinned(file)).zip(stat_all(store, &paths)?) {
            file.revision = revision_of(file, found?)?;
        }
        Ok(files)
    })
}

/// Pins those of a table's `files` in a bucket that are read, each to its ETag.
pub(crate) fn pin_objects(root: &str, files: &mut [File]) -> Result<(), InputError> {
    let files = Vec::from_iter(files.iter_mut().filter(|file| is_unpinned(file)));
    let Some(root) = files.first().map(|file| file.root_or(root)) else { return Ok(()) };
    let paths = Vec::from_iter(files.iter().map(|file| file.path.clone()));
    let stats = in_store(root, root, move |store, _| store.stat_objects(&paths))?;
    for (file, found) in files.into_iter().zip(stats) {
        let gone = || InputError::missing(&file.path, "is in its table's log, but no longer in the bucket");
        if let (Some(modified_ms), Revision::Object { tag, version }) =
            (file.commit(), revision_of(file, found.ok_or_else(gone)?)?)
        {
            file.revision = Revision::LoggedObject { modified_ms, tag, version };
        }
    }
    Ok(())
}

fn is_unpinned(file: &File) -> bool {
    matches!(file.revision, Revision::Logged { .. }) && !file.is_pruned()
}

fn revision_of(logged: &File, Stat { bytes, revision, real_place: _ }: Stat) -> Result<Revision> {
    let cause = || format!("it has {bytes} bytes, and its table's log says {}", logged.bytes);
    (bytes == logged.bytes).then_some(revision).ok_or_else(|| InputError::damaged(&logged.path, cause()))
}

fn in_store<T: Send + 'static>(
    root: &str,
    path: &str,
    work: impl FnOnce(&dyn Store, &str) -> Result<T> + Send + 'static,
) -> Result<T> {
    on_one_helper(root, path, move |root, path| {
        work(source::open(root)?.store().ok_or_else(|| InputError::path(root, "holds no files"))?, path)
    })
}

/// A file that is gone is no error here, as it may not be needed.
fn stamp(store: &dyn Store, paths: &[String]) -> Result<u128> {
    let revisions = stat_all(store, paths)?.into_iter().map(|found| found.ok().map(|stat| stat.revision));
    Ok(fingerprint((paths, Vec::from_iter(revisions))))
}

/// The outer error is a transient one.
fn stat_all(store: &dyn Store, paths: &[String]) -> Result<Vec<Result<Stat>>> {
    fn folder(path: &str) -> &str {
        path.rsplit_once('/').map_or("", |(folder, _)| folder)
    }
    paths.iter().try_for_each(|path| inside(path).map(drop))?;
    let mut all = Vec::new();
    for paths in paths.chunk_by(|one, other| folder(one) == folder(other)) {
        if let Ok(stats) = store.stat(folder(&paths[0]), paths) {
            all.extend(stats.into_iter().map(Ok));
            continue;
        }
        for path in paths {
            match stat(store, path) {
                Err(error) if error.is_transient() => return Err(error),
                found => all.push(found),
            }
        }
    }
    Ok(all)
}

fn stat(store: &dyn Store, path: &str) -> Result<Stat> {
    match store.find(path)? {
        Found::File(stat) => Ok(stat),
        Found::Folder(_) => Err(InputError::path(path, "is not a regular file")),
    }
}
