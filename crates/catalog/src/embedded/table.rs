//! The embedded catalog's entries.
//!
//! The file may be damaged at any time, so the keys and their revisions are kept in memory too, and a value counts only
//! if it is the one that they name. After any error the file is opened again, and may then hold an earlier state, or
//! none. That is a new incarnation (see [`crate::Era`]).

use std::{
    collections::BTreeMap,
    ops::Bound,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use redb::{Database, ReadableTable};

use super::{
    Request,
    file::{self, ENTRIES},
};
use crate::{
    Entry, Revision,
    etcd::record::{seal, unseal},
};

pub(super) struct Table {
    dir: PathBuf,
    /// None after an error such as a full disk, from which redb recovers only by opening the file again.
    database: Option<Database>,
    /// What the answers so far have promised.
    revisions: BTreeMap<String, Revision>,
    incarnation: u64,
}

/// The requests that share one transaction.
struct Batch<'a> {
    rows: redb::Table<'a, &'static str, &'static [u8]>,
    revisions: &'a mut BTreeMap<String, Revision>,
    /// Each key that was changed, with its revision before that.
    undo: &'a mut Vec<(String, Option<Revision>)>,
}

impl Table {
    pub fn open(dir: &Path) -> anyhow::Result<Table> {
        let (database, revisions) = file::open(dir)?;
        Ok(Table { database: Some(database), dir: dir.into(), revisions, incarnation: rand::random() })
    }

    /// Carries out the requests in order. Once all is on disk, it gives the encoded answers, each after the incarnation.
    pub fn apply(&mut self, requests: &[Request]) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut undo = Vec::new();
        // redb checks its pages only when it opens the file, and may panic over damage that it meets later.
        let outcome = catch_unwind(AssertUnwindSafe(|| self.transact(requests, &mut undo)));
        outcome.unwrap_or_else(|_| Err(anyhow!("a page is damaged"))).inspect_err(|_| {
            for (key, revision) in undo.into_iter().rev() {
                set(&mut self.revisions, &key, revision);
            }
        })
    }

    fn transact(
        &mut self,
        requests: &[Request],
        undo: &mut Vec<(String, Option<Revision>)>,
    ) -> anyhow::Result<Vec<Vec<u8>>> {
        let database = self.database.take().map_or_else(|| self.reopen(), Ok)?;
        let transaction = database.begin_write()?;
        let mut batch = Batch { rows: transaction.open_table(ENTRIES)?, revisions: &mut self.revisions, undo };
        let incarnation = postcard::to_stdvec(&self.incarnation)?;
        let answer = |request| Ok([&incarnation[..], &batch.answer(request)?].concat());
        let answers = requests.iter().map(answer).collect::<anyhow::Result<_>>()?;
        drop(batch);
        if undo.is_empty() {
            transaction.abort()?;
        } else {
            transaction.commit()?;
        }
        self.database = Some(database);
        Ok(answers)
    }

    fn reopen(&mut self) -> anyhow::Result<Database> {
        let (database, revisions) = file::open(&self.dir)?;
        if revisions != self.revisions {
            (self.revisions, self.incarnation) = (revisions, rand::random());
        }
        Ok(database)
    }
}

impl Batch<'_> {
    fn answer(&mut self, request: &Request) -> anyhow::Result<Vec<u8>> {
        Ok(match request {
            Request::Get { key } => {
                postcard::to_stdvec(&self.revisions.get_key_value(key).map(|found| self.read(found)).transpose()?)?
            }
            Request::List { prefix } => {
                let onwards = self.revisions.range::<String, _>((Bound::Included(prefix), Bound::Unbounded));
                let found = onwards.take_while(|(key, _)| key.starts_with(prefix)).map(|found| self.read(found));
                postcard::to_stdvec(&found.collect::<anyhow::Result<Vec<_>>>()?)?
            }
            Request::Swap { key, expected, value } => {
                let revision = (self.revisions.get(key) == expected.as_ref()).then(rand::random::<Revision>);
                if let Some(revision) = revision {
                    self.rows.insert(key.as_str(), &seal(key, revision, value)[..])?;
                    self.undo.push((key.clone(), set(self.revisions, key, Some(revision))));
                }
                postcard::to_stdvec(&revision)?
            }
            Request::RemoveIf { expected, .. }
                if expected.iter().any(|(key, at)| self.revisions.get(key) != Some(at)) =>
            {
                Vec::new()
            }
            Request::Remove { key } | Request::RemoveIf { key, .. } => {
                self.rows.remove(key.as_str())?;
                self.undo.push((key.clone(), set(self.revisions, key, None)));
                Vec::new()
            }
        })
    }

    fn read(&self, (key, &revision): (&String, &Revision)) -> anyhow::Result<Entry> {
        let stored = self.rows.get(key.as_str())?.and_then(|row| unseal(key.as_bytes(), row.value()));
        let (_, value) = stored.filter(|stored| stored.0 == revision).context("a record is damaged")?;
        Ok(Entry { key: key.clone(), value, revision })
    }
}

/// Gives the revision that the key had.
fn set(revisions: &mut BTreeMap<String, Revision>, key: &str, revision: Option<Revision>) -> Option<Revision> {
    match revision {
        Some(revision) => revisions.insert(key.into(), revision),
        None => revisions.remove(key),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{file::FILE, *};

    fn list(dir: &Path) -> Vec<Entry> {
        incarnation_and_entries(&mut Table::open(dir).unwrap()).unwrap().1
    }

    fn incarnation_and_entries(table: &mut Table) -> anyhow::Result<(u64, Vec<Entry>)> {
        Ok(postcard::from_bytes(&table.apply(&[Request::List { prefix: String::new() }])?[0])?)
    }

    #[test]
    fn the_incarnation_outlasts_an_error_only_if_every_write_does() {
        let dir = tempfile::tempdir().unwrap();
        let (mut table, path) = (Table::open(dir.path()).unwrap(), dir.path().join(FILE));
        let create = |key: &str| [Request::Swap { key: key.into(), expected: None, value: "value".into() }];
        table.apply(&create("first")).unwrap();
        let old = fs::read(&path).unwrap();
        table.apply(&create("second")).unwrap();
        let mut last = incarnation_and_entries(&mut table).unwrap();

        // This is the state in which an error leaves the table.
        table.database = None;
        assert_eq!(incarnation_and_entries(&mut table).unwrap(), last);
        for (contents, entries) in [(old.clone(), 1), (vec![0; old.len()], 0)] {
            table.database = None;
            fs::write(&path, contents).unwrap();
            let next = incarnation_and_entries(&mut table).unwrap();
            assert!(next.0 != last.0 && next.1.len() == entries);
            last = next;
        }
    }

    #[test]
    fn damage_to_the_open_file_is_never_an_answer() {
        for (intact, damaged) in [(b"a value", b"a valud"), (b"the key", b"the kez")] {
            let dir = tempfile::tempdir().unwrap();
            let (mut table, path) = (Table::open(dir.path()).unwrap(), dir.path().join(FILE));
            table.apply(&[Request::Swap { key: "the key".into(), expected: None, value: "a value".into() }]).unwrap();
            let before = incarnation_and_entries(&mut table).unwrap();
            // As with a file that is larger than the cache.
            table.database = None;
            table.database = Some(Database::builder().set_cache_size(0).create(&path).unwrap());
            let mut contents = fs::read(&path).unwrap();
            while let Some(at) = contents.windows(intact.len()).position(|bytes| bytes == intact) {
                contents[at..][..damaged.len()].copy_from_slice(damaged);
            }
            fs::write(&path, contents).unwrap();
            assert!(incarnation_and_entries(&mut table).is_err());
            let after = incarnation_and_entries(&mut table).unwrap();
            assert!(after.0 != before.0 && after.1.is_empty());
        }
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
