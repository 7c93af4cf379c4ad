//! The embedded catalog's file. redb makes each transaction atomic and durable, and checksums its pages.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::Context;
use bytes::Bytes;
use redb::{Database, DatabaseError, ReadableTable, StorageError, TableDefinition};

use super::Request;
use crate::{Entry, Revision};

const FILE: &str = "catalog.redb";
const ENTRIES: TableDefinition<&str, (Revision, &[u8])> = TableDefinition::new("entries");

type Entries<'a> = redb::Table<'a, &'static str, (Revision, &'static [u8])>;

pub(super) struct Table {
    dir: PathBuf,
    /// None after an error such as a full disk, from which redb recovers only by opening the file again.
    database: Option<Database>,
}

impl Table {
    pub fn open(dir: &Path) -> anyhow::Result<Table> {
        Ok(Table { database: Some(open(dir)?), dir: dir.into() })
    }

    /// Carries out the requests in order, and gives their encoded answers once all is on disk.
    pub fn apply(&mut self, requests: &[Request]) -> anyhow::Result<Vec<Vec<u8>>> {
        let database = self.database.take().map_or_else(|| open(&self.dir), Ok)?;
        let transaction = database.begin_write()?;
        let mut entries = transaction.open_table(ENTRIES)?;
        let answers = requests.iter().map(|request| answer(&mut entries, request)).collect::<Result<_, _>>()?;
        drop(entries);
        if requests.iter().any(|request| !matches!(request, Request::Get { .. } | Request::List { .. })) {
            transaction.commit()?;
        } else {
            transaction.abort()?;
        }
        self.database = Some(database);
        Ok(answers)
    }
}

fn open(dir: &Path) -> anyhow::Result<Database> {
    let path = dir.join(FILE);
    let attempt = || Database::builder().set_cache_size(64 << 20).set_check_integrity_on_open(true).create(&path);
    let database = match attempt() {
        Err(error) if is_damage(&error) => {
            let aside = path.with_extension("damaged");
            tracing::warn!("starting empty, as the catalog's file is damaged ({error}); it is now {}", aside.display());
            fs::rename(&path, aside)?;
            attempt()
        }
        outcome => outcome,
    };
    File::open(dir)?.sync_all()?;
    database.with_context(|| format!("cannot open {}", path.display()))
}

fn is_damage(error: &DatabaseError) -> bool {
    match error {
        DatabaseError::Storage(StorageError::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        DatabaseError::Storage(StorageError::Corrupted(_)) | DatabaseError::UpgradeRequired(_) => true,
        _ => false,
    }
}

fn answer(entries: &mut Entries, request: &Request) -> anyhow::Result<Vec<u8>> {
    let entry = |key: &str, (revision, value): (Revision, &[u8])| Entry {
        key: key.into(),
        value: Bytes::copy_from_slice(value),
        revision,
    };
    Ok(match request {
        Request::Get { key } => postcard::to_stdvec(&entries.get(key.as_str())?.map(|row| entry(key, row.value())))?,
        Request::List { prefix } => {
            let mut found = Vec::new();
            for row in entries.range(prefix.as_str()..)? {
                let (key, row) = row?;
                if !key.value().starts_with(prefix) {
                    break;
                }
                found.push(entry(key.value(), row.value()));
            }
            postcard::to_stdvec(&found)?
        }
        Request::Swap { key, expected, value } => {
            let current = entries.get(key.as_str())?.map(|row| row.value().0);
            let revision = (current == *expected).then(rand::random::<Revision>);
            if let Some(revision) = revision {
                entries.insert(key.as_str(), (revision, &value[..]))?;
            }
            postcard::to_stdvec(&revision)?
        }
        Request::Remove { key } => {
            entries.remove(key.as_str())?;
            Vec::new()
        }
        Request::RemoveAt { key, revision } => {
            if entries.get(key.as_str())?.is_some_and(|row| row.value().0 == *revision) {
                entries.remove(key.as_str())?;
            }
            Vec::new()
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(dir: &Path) -> Vec<Entry> {
        let answers = Table::open(dir).unwrap().apply(&[Request::List { prefix: String::new() }]).unwrap();
        postcard::from_bytes(&answers[0]).unwrap()
    }

    #[test]
    fn a_damaged_file_gives_a_state_that_once_was() {
        let dir = tempfile::tempdir().unwrap();
        let mut table = Table::open(dir.path()).unwrap();
        for index in 0..40 {
            let swap = Request::Swap { key: format!("{index:02}"), expected: None, value: vec![index; 700].into() };
            table.apply(&[swap]).unwrap();
        }
        drop(table);
        let (entries, intact) = (list(dir.path()), fs::read(dir.path().join(FILE)).unwrap());
        assert_eq!(entries.len(), 40);
        let in_use: Vec<_> = (0..intact.len()).filter(|&offset| intact[offset] != 0).collect();
        for &offset in in_use.iter().take(30).chain(in_use.iter().step_by(in_use.len() / 40)) {
            let mut flipped = intact.clone();
            flipped[offset] ^= 0x55;
            for damaged in [&flipped, &intact[..offset]] {
                fs::write(dir.path().join(FILE), damaged).unwrap();
                assert!(entries.starts_with(&list(dir.path())), "at {offset}");
            }
        }
    }
}
