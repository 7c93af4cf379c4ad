//! One table's files.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use baton_protocol::{Version, view::SavedVersion};
use serde::{Deserialize, Serialize};

use super::{encode::Rows, failed, publish};
use crate::Error;

/// How far a table has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The last version in a file.
    pub in_files: Version,
    /// The last version that has been seen. Those after `in_files` had no rows.
    pub seen: Version,
}

/// The folder of one sink or state table.
pub struct Table {
    /// Such as `sinks/review_queue`.
    name: String,
    folder: PathBuf,
    temporary: PathBuf,
    progress: Progress,
}

impl Table {
    /// Finds out how far the table has got. What was `noted` counts only if the files bear it out.
    pub fn open(root: &Path, name: &str, temporary: PathBuf, noted: Option<&Progress>) -> Result<Self, Error> {
        let folder = root.join(name);
        fs::create_dir_all(&folder).map_err(failed(&folder))?;
        let mut ranges = Vec::new();
        for entry in fs::read_dir(&folder).map_err(failed(&folder))? {
            ranges.extend(entry.map_err(failed(&folder))?.file_name().to_str().and_then(parse_file_name));
        }
        ranges.sort_unstable();
        let mut in_files = 0;
        for (first, last) in ranges.into_iter().filter(|&range| range != (0, 0)) {
            if first != in_files + 1 {
                let (folder, missing) = (folder.display(), in_files + 1);
                return Err(Error::Output(format!(
                    "{folder} has lost the file with version {missing}; remove that folder to download it again"
                )));
            }
            in_files = last;
        }
        let seen = noted.filter(|noted| noted.in_files == in_files).map_or(in_files, |noted| noted.seen);
        Ok(Self { name: name.to_owned(), folder, temporary, progress: Progress { in_files, seen } })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn is_sink(&self) -> bool {
        self.name.starts_with("sinks/")
    }

    /// Writes those of `versions` that are new as one file, unless they have no rows. Tells how many they have.
    pub fn append(&mut self, columns: &SavedVersion, versions: &[&SavedVersion]) -> Result<u64, Error> {
        let mut rows = Rows::new(self.arrow_in(columns)).map_err(|error| self.unreadable(error))?;
        let mut seen = self.progress.seen;
        for saved in versions.iter().filter(|saved| saved.version > self.progress.seen) {
            seen += 1;
            assert_eq!(saved.version, seen, "versions come without a gap");
            rows.push(seen, self.arrow_in(saved)).map_err(|error| self.unreadable(error))?;
        }
        let count = rows.count();
        if count > 0 {
            self.write_file(self.progress.in_files + 1, seen, rows)?;
            self.progress.in_files = seen;
        }
        self.progress.seen = seen;
        Ok(count)
    }

    /// Writes an empty file if there is no other, so that readers find the table's columns. It sorts before any
    /// that come later, and stays: a reader may have listed it.
    pub fn ensure_file(&mut self, columns: &SavedVersion) -> Result<(), Error> {
        if self.progress.in_files > 0 || self.folder.join(file_name(0, 0)).exists() {
            return Ok(());
        }
        self.write_file(0, 0, Rows::new(self.arrow_in(columns)).map_err(|error| self.unreadable(error))?)
    }

    fn write_file(&self, first: Version, last: Version, rows: Rows) -> Result<(), Error> {
        let path = self.folder.join(file_name(first, last));
        publish(&self.temporary, &path, |file| rows.write_parquet(file).map_err(io::Error::other))
    }

    fn arrow_in<'a>(&self, saved: &'a SavedVersion) -> &'a bytes::Bytes {
        let tables = if self.is_sink() { &saved.sinks } else { &saved.state };
        let name = self.name.split_once('/').map(|(_, name)| name);
        let table = tables.iter().find(|table| Some(table.name.as_str()) == name);
        &table.expect("every version has every table of its run").arrow
    }

    fn unreadable(&self, error: arrow::error::ArrowError) -> Error {
        Error::Output(format!("the cluster sent rows of {} that cannot be read: {error}", self.name))
    }
}

fn file_name(first: Version, last: Version) -> String {
    format!("{first:012}-{last:012}.parquet")
}

fn parse_file_name(name: &str) -> Option<(Version, Version)> {
    let (first, last) = name.strip_suffix(".parquet")?.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
}
