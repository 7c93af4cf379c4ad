//! One table's files.

use std::collections::BTreeMap;

use baton_columns::{Kernels, ipc};
use baton_protocol::{
    Version,
    view::{EmptyTables, Page},
};
use serde::{Deserialize, Serialize};

use super::{
    Fetch,
    encode::{Encoder, Piece, Rows, answers_to},
    folder::Folder,
};
use crate::Error;

/// How far a table has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The last version in a file.
    pub in_files: Version,
    /// The last version that has been seen. Those after `in_files` had no rows.
    pub seen: Version,
}

/// One sink or state table. Its folder is opened only while it is used, as a run may have very many.
pub struct Table {
    /// `sinks` or `state`.
    kind: String,
    name: String,
    /// The name of the file that is being written.
    draft: String,
    /// The version before the run's first.
    base: Version,
    progress: Progress,
}

impl Table {
    /// Finds out how far the table has got. What was `noted` counts only if the files bear it out.
    pub fn open(
        root: &Folder,
        (kind, name): (&str, &str),
        base: Version,
        noted: &BTreeMap<String, Progress>,
    ) -> Result<Self, Error> {
        let (draft, progress) = (format!("{:016x}", rand::random::<u64>()), Progress { in_files: 0, seen: 0 });
        let mut table = Self { kind: kind.into(), name: name.into(), draft, base, progress };
        let in_files = last_version_in(&table.folder(root)?, base)?;
        let noted = noted.get(&table.path()).filter(|noted| noted.in_files == in_files);
        table.progress = Progress { in_files, seen: noted.map_or(in_files, |noted| noted.seen) };
        Ok(table)
    }

    /// Such as `sinks/review_queue`.
    pub fn path(&self) -> String {
        format!("{}/{}", self.kind, self.name)
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn is_sink(&self) -> bool {
        self.kind == "sinks"
    }

    /// Writes the pages' new versions as one file, unless they have no rows. Tells how many they have.
    pub fn append(&mut self, root: &Folder, drafts: &Folder, pages: &[Page], fetch: Fetch) -> Result<u64, Error> {
        let (position, encoder) = self.find_in(&pages[0].columns)?;
        let versions = pages.iter().flat_map(|page| page.versions.iter().map(move |saved| (page, saved)));
        let new = Vec::from_iter(versions.filter(|(_, saved)| saved.version > self.progress.seen));
        let before = match new.first() {
            Some((_, oldest)) if self.progress.seen == 0 => oldest.version - 1,
            Some((page, _)) if let Some(loss) = page.status.loss_of(self.progress.seen + 1) => {
                return Err(Error::Output(loss));
            }
            _ => self.progress.seen,
        };
        let (first, seen) = (self.progress.in_files.max(self.base) + 1, before + new.len() as Version);
        assert!(new.iter().map(|(_, saved)| saved.version).eq(before + 1..=seen), "versions have no gap");

        let (count, pieces): (u64, Box<dyn Iterator<Item = Result<Piece, Error>>>) = if self.is_sink() {
            let listed = Vec::from_iter(new.iter().flat_map(|&(page, saved)| {
                saved.sinks[position].iter().map(move |batch| (saved.version, (page, batch)))
            }));
            let count = listed.iter().map(|(_, (_, batch))| batch.rows).sum();
            let mut fetched = fetch(position, &Vec::from_iter(listed.iter().map(|(_, batch)| *batch)));
            let pieces = listed.into_iter().map(move |(version, (_, batch))| {
                let wire = fetched.next().ok_or_else(|| Error::Output("the download was interrupted".into()))??;
                Ok(Piece { version, count: batch.rows, rows: Rows::Wire(wire) })
            });
            (count, Box::new(pieces))
        } else {
            let mut pieces = Vec::new();
            for (_, saved) in &new {
                let rows = ipc::decode(&saved.state[position].arrow).map_err(self.unreadable())?;
                pieces.push(Piece { version: saved.version, count: rows.num_rows() as u64, rows: Rows::Arrow(rows) });
            }
            (pieces.iter().map(|piece| piece.count).sum(), Box::new(pieces.into_iter().map(Ok)))
        };
        if count > 0 {
            self.write_file(root, drafts, &file_name(first, seen), &encoder, count, pieces)?;
            self.progress.in_files = seen;
        }
        self.progress.seen = seen;
        Ok(count)
    }

    /// Writes an empty file if there is no other, so that readers find the table's columns. It sorts before any
    /// that come later, and stays: a reader may have listed it.
    pub fn ensure_file(&mut self, root: &Folder, drafts: &Folder, columns: &EmptyTables) -> Result<(), Error> {
        if self.progress.in_files > 0 || self.folder(root)?.names()?.contains(&file_name(0, 0)) {
            return Ok(());
        }
        self.write_file(root, drafts, &file_name(0, 0), &self.find_in(columns)?.1, 0, std::iter::empty())
    }

    fn folder(&self, root: &Folder) -> Result<Folder, Error> {
        root.folder(&self.kind)?.folder(&self.name)
    }

    fn write_file(
        &self,
        root: &Folder,
        drafts: &Folder,
        name: &str,
        encoder: &Encoder,
        count: u64,
        pieces: impl Iterator<Item = Result<Piece, Error>>,
    ) -> Result<(), Error> {
        let folder = self.folder(root)?;
        let path = folder.path().join(name);
        folder.publish(name, (drafts, &self.draft), |file| {
            let mut failure = None;
            let pieces = pieces.map_while(|piece| piece.map_err(|error| failure = Some(error)).ok());
            let written = encoder.write(file, name, count, pieces);
            let written = written.map_err(|error| Error::Output(format!("cannot write {}: {error}", path.display())));
            failure.map_or(written, Err)
        })
    }

    /// The table's position among the run's sinks or state tables, and an encoder for its columns.
    fn find_in(&self, columns: &EmptyTables) -> Result<(usize, Encoder), Error> {
        let tables = if self.is_sink() { &columns.sinks } else { &columns.state };
        let position = tables.iter().position(|table| table.name == self.name);
        let position = position.expect("the folder's tables have been compared with the run's");
        Ok((position, Encoder::new(&tables[position].arrow, Kernels::configured()).map_err(self.unreadable())?))
    }

    fn unreadable(&self) -> impl Fn(arrow::error::ArrowError) -> Error {
        |error| Error::Output(format!("the cluster sent rows of {} that cannot be read: {error}", self.path()))
    }
}

/// By the names of a table's files. A damaged name would have versions left out, or written twice. The next file's name
/// would show that, and the last file has its footer for it.
fn last_version_in(folder: &Folder, base: Version) -> Result<Version, Error> {
    let refuse = |fault: String| {
        Error::Output(format!("{} {fault}; remove that folder to download it again", folder.path().display()))
    };
    let mut ranges = Vec::new();
    for name in folder.names()?.iter().filter(|name| is_read_as_rows(name)) {
        ranges.push(parse_file_name(name).ok_or_else(|| refuse(format!("has the strange file {name:?}")))?);
    }
    ranges.retain(|&range| range != (0, 0));
    ranges.sort_unstable();
    let mut in_files = if ranges.is_empty() { 0 } else { base };
    for &(first, last) in &ranges {
        if first.checked_sub(1) != Some(in_files) || last < first {
            return Err(refuse(format!("has lost the file with version {}", in_files.saturating_add(1))));
        }
        in_files = last;
    }
    if let Some(name) = ranges.last().map(|&(first, last)| file_name(first, last))
        && !folder.file(&name)?.is_some_and(|file| answers_to(&file, &name))
    {
        return Err(refuse(format!("has the damaged or renamed file {name}")));
    }
    Ok(in_files)
}

fn file_name(first: Version, last: Version) -> String {
    format!("{first:012}-{last:012}.parquet")
}

/// Whether the folder of the table `name` would still have files that pass for its rows, after any replacement.
pub fn has_strange_files(parent: &Folder, name: &str, is_replaced: bool) -> Result<bool, Error> {
    let Some(folder) = parent.existing(name)? else { return Ok(false) };
    // Readers pass over what is hidden, and follow a link to a folder.
    for name in folder.names()?.iter().filter(|name| !(name.starts_with('.') || is_replaced && is_file_name(name))) {
        if is_read_as_rows(name) || folder.is_link_to_folder(name)? || folder.has_files_in(name, is_read_as_rows)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Removes the files of the table `name`. Its folder stays if the user has put anything else there.
pub fn remove(parent: &Folder, name: &str) -> Result<(), Error> {
    let Some(folder) = parent.existing(name)? else { return Ok(()) };
    folder.names()?.iter().filter(|name| is_file_name(name)).try_for_each(|name| folder.remove(name))?;
    if folder.names()?.is_empty() { parent.remove(name) } else { Ok(()) }
}

fn is_read_as_rows(name: &str) -> bool {
    name.ends_with(".parquet") && !name.starts_with('.')
}

fn is_file_name(name: &str) -> bool {
    parse_file_name(name).is_some_and(|(first, last)| file_name(first, last) == name)
}

fn parse_file_name(name: &str) -> Option<(Version, Version)> {
    let (first, last) = name.strip_suffix(".parquet")?.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
}
