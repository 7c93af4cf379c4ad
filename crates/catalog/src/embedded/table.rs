//! The embedded catalog's entries.
//!
//! The file may be damaged at any time, so the keys and their revisions are kept in memory too, and a value counts only
//! if it is the one that they name. After any error the file is opened again, and may then hold an earlier state, or
//! none. That is a new incarnation (see [`crate::Era`]).

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use redb::{Database, ReadableTable};
use tokio::sync::mpsc;

use super::{
    file::{self, ENTRIES},
    wire::{Request, frame},
};
use crate::{
    Change, Entry, Range, Revision,
    etcd::record::{seal, unseal},
};

pub(super) struct Table {
    dir: PathBuf,
    /// None after an error such as a full disk, from which redb recovers only by opening the file again.
    database: Option<Database>,
    /// What the answers so far have promised.
    revisions: BTreeMap<String, Revision>,
    incarnation: u64,
    watchers: Vec<Watcher>,
}

pub(super) struct Watcher {
    pub range: Range,
    pub frames: mpsc::Sender<Bytes>,
}

impl Watcher {
    /// Whether it has taken them.
    fn tell(&self, incarnation: u64, changes: Vec<Change>) -> bool {
        let contents = postcard::to_stdvec(&(incarnation, changes)).expect("changes are plain data");
        self.frames.try_send(frame(&contents)).is_ok()
    }
}

/// The requests that share one transaction.
struct Batch<'a> {
    rows: redb::Table<'a, &'static str, &'static [u8]>,
    revisions: &'a mut BTreeMap<String, Revision>,
    /// Each key that was changed, with its revision before that.
    undo: &'a mut Vec<(String, Option<Revision>)>,
    changes: Vec<Change>,
}

impl Table {
    pub fn open(dir: &Path) -> anyhow::Result<Table> {
        let (database, revisions) = file::open(dir)?;
        Ok(Table {
            database: Some(database),
            dir: dir.into(),
            revisions,
            incarnation: rand::random(),
            watchers: Vec::new(),
        })
    }

    /// Tells the watcher what is in its range, and from then on of each change. Any error ends all watches.
    pub fn watch(&mut self, watcher: Watcher) {
        let Ok(answers) = self.apply(&[Request::Read(vec![watcher.range.clone()])]) else { return };
        let (incarnation, entries): (_, Vec<Vec<Entry>>) =
            postcard::from_bytes(&answers[0]).expect("it answers a read");
        if watcher.tell(incarnation, entries.into_iter().flatten().map(Change::Put).collect()) {
            self.watchers.push(watcher);
        }
    }

    /// Carries out the requests in order. Once all is on disk, it gives the encoded answers, each after the incarnation.
    pub fn apply(&mut self, requests: &[Request]) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut undo = Vec::new();
        // redb checks its pages only when it opens the file, and may panic over damage that it meets later.
        let outcome = catch_unwind(AssertUnwindSafe(|| self.transact(requests, &mut undo)));
        outcome.unwrap_or_else(|_| Err(anyhow!("a page is damaged"))).inspect_err(|_| {
            self.watchers.clear();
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
        let mut batch =
            Batch { rows: transaction.open_table(ENTRIES)?, revisions: &mut self.revisions, undo, changes: Vec::new() };
        let incarnation = postcard::to_stdvec(&self.incarnation)?;
        let answer = |request| Ok([&incarnation[..], &batch.answer(request)?].concat());
        let answers = requests.iter().map(answer).collect::<anyhow::Result<_>>()?;
        let changes = std::mem::take(&mut batch.changes);
        drop(batch);
        if undo.is_empty() {
            transaction.abort()?;
        } else {
            transaction.commit()?;
        }
        self.database = Some(database);
        self.watchers.retain(|watcher| {
            let seen = Vec::from_iter(changes.iter().filter_map(|change| watcher.range.sees(change)));
            if seen.is_empty() { !watcher.frames.is_closed() } else { watcher.tell(self.incarnation, seen) }
        });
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
            Request::Read(ranges) => {
                postcard::to_stdvec(&ranges.iter().map(|range| self.read(range)).collect::<anyhow::Result<Vec<_>>>()?)?
            }
            Request::Transact(conditions, writes) => {
                let holds = conditions.iter().all(|(key, revision)| self.revisions.get(key) == revision.as_ref());
                for write in writes.iter().filter(|_| holds) {
                    if let Some(change) = write.effect(self.revisions.get(write.key()).copied()) {
                        self.make(change)?;
                    }
                }
                postcard::to_stdvec(&holds)?
            }
        })
    }

    fn make(&mut self, change: Change) -> anyhow::Result<()> {
        let revision = match &change {
            Change::Put(Entry { key, value, revision }) => {
                self.rows.insert(key.as_str(), &seal(key, *revision, value)[..]).map(|_| Some(*revision))?
            }
            Change::Removed(key) => self.rows.remove(key.as_str()).map(|_| None)?,
        };
        self.undo.push((change.key().into(), set(self.revisions, change.key(), revision)));
        self.changes.push(change);
        Ok(())
    }

    fn read(&self, range: &Range) -> anyhow::Result<Vec<Entry>> {
        let entry = |(key, &revision): (&String, &Revision)| {
            let value = if range.is_keys_only { Bytes::new() } else { self.value(key, revision)? };
            Ok(Entry { key: key.clone(), value, revision })
        };
        range.of(self.revisions).map(entry).collect()
    }

    fn value(&self, key: &str, revision: Revision) -> anyhow::Result<Bytes> {
        let stored = self.rows.get(key)?.and_then(|row| unseal(key.as_bytes(), row.value()));
        Ok(stored.filter(|stored| stored.0 == revision).context("a record is damaged")?.1)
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
        let answers = table.apply(&[Request::Read(vec![Range::prefix("")])])?;
        let (incarnation, entries): (_, Vec<Vec<Entry>>) = postcard::from_bytes(&answers[0])?;
        Ok((incarnation, entries.concat()))
    }

    fn creation(key: &str, value: impl Into<Bytes>) -> [Request; 1] {
        [Request::Transact(vec![(key.into(), None)], vec![crate::Write::put(key, value, rand::random())])]
    }

    #[test]
    fn the_incarnation_outlasts_an_error_only_if_every_write_does() {
        let dir = tempfile::tempdir().unwrap();
        let (mut table, path) = (Table::open(dir.path()).unwrap(), dir.path().join(FILE));
        let create = |key: &str| creation(key, "value");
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
            table.apply(&creation("the key", "a value")).unwrap();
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
            table.apply(&creation(&format!("{index:02}"), vec![index; 700])).unwrap();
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
