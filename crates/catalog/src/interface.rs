//! What every catalog does: consistent reads, transactions and watches.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use async_trait::async_trait;
use baton_protocol::reasons::{Code, Reason};
use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::Era;

/// The most ranges of one read, and the most conditions and the most writes of one transaction.
pub const MAX_OPERATIONS: usize = 512;
/// The most that the keys and values of one transaction may take together.
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;

/// Reads and transactions are linearizable. They end within a few seconds, or within 20 once a large answer has begun to arrive.
#[async_trait]
pub trait Catalog: Send + Sync {
    /// The entries of each range in the order of their keys, all as of one moment.
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable>;
    /// Makes all `writes` at one moment, if each key of the `conditions` is at its revision, or is absent where it has none. After
    /// `false` this call has certainly written nothing. No two writes may have the same key.
    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable>;
    /// Gives all that is in the range, and then its changes, until the connection is lost or the incarnation ends. They come
    /// from one member, unconfirmed, and 10 s late if that freezes. So they say when to act, and a read or a condition decides.
    /// See [`Watch`](crate::Watch).
    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>>;
    /// A random revision, for a write.
    fn new_revision(&self) -> Revision {
        rand::random()
    }
    /// Which incarnation of the catalog gave the latest answer. If it is the same before and after a read, or a transaction
    /// that put something, that incarnation gave the answer.
    fn era(&self) -> Era;
    /// About how much of its quota it uses, with what it has yet to compact. One without a quota gives 0.
    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        Ok(0)
    }

    /// The entries of one range.
    async fn read_one(&self, range: Range) -> Result<Vec<Entry>, Unavailable> {
        Ok(self.read(&[range]).await?.pop().unwrap_or_default())
    }
    /// The entry at `key`.
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        Ok(self.read_one(Range::key(key)).await?.pop())
    }
    /// The entries whose keys begin with `prefix`. If there may be many, read them in pages, with [`Range::limit`].
    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        self.read_one(Range::prefix(prefix)).await
    }
    /// The same without the values.
    async fn revisions(&self, prefix: &str) -> Result<Vec<(String, Revision)>, Unavailable> {
        let entries = self.read_one(Range::prefix(prefix).keys_only()).await?;
        Ok(entries.into_iter().map(|entry| (entry.key, entry.revision)).collect())
    }
    /// Writes `value` if the key is as `expected`, and then gives the new revision.
    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        let revision = self.new_revision();
        Ok(self.transact(&[(key.into(), expected)], &[Write::put(key, value, revision)]).await?.then_some(revision))
    }
    /// Writes `value`, whatever the key has.
    async fn put(&self, key: &str, value: Bytes) -> Result<(), Unavailable> {
        self.transact(&[], &[Write::put(key, value, self.new_revision())]).await.map(drop)
    }
    /// Removes `key`, whatever its revision.
    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        self.remove_if(key, &[]).await
    }
    /// Removes `key` if each of the `expected` keys is at its revision.
    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable> {
        let conditions = Vec::from_iter(expected.iter().map(|&(key, revision)| (key.to_owned(), Some(revision))));
        self.transact(&conditions, &[Write::Remove(key.into())]).await.map(drop)
    }
    /// Removes `key` if it is at this revision.
    async fn remove_at(&self, key: &str, revision: Revision) -> Result<(), Unavailable> {
        self.remove_if(key, &[(key, revision)]).await
    }
}

/// Tells one write of a key from another. Revisions can only be compared for equality. They are drawn at random, so
/// none comes round again when a catalog loses its disks or goes back in time.
pub type Revision = u64;

/// A key, and the revision that it must have. With none it must be absent.
pub type Condition = (String, Option<Revision>);

/// A key, and what was last written to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key.
    pub key: String,
    /// The value, of at most 1 MiB.
    pub value: Bytes,
    /// The write that left this value.
    pub revision: Revision,
}

/// A part of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// The key must never have had this revision in the present incarnation.
    Put(Entry),
    /// Removes the key, if it is there.
    Remove(String),
    /// Removes the key if it is at this revision. The rest of the transaction takes effect either way.
    RemoveAt(String, Revision),
}

impl Write {
    /// See [`Write::Put`].
    pub fn put(key: impl Into<String>, value: impl Into<Bytes>, revision: Revision) -> Self {
        Self::Put(Entry { key: key.into(), value: value.into(), revision })
    }

    /// The key that is written.
    pub fn key(&self) -> &str {
        let (Self::Put(Entry { key, .. }) | Self::Remove(key) | Self::RemoveAt(key, _)) = self;
        key
    }

    /// What is put, unless this is a removal.
    pub fn entry(&self) -> Option<&Entry> {
        if let Self::Put(entry) = self { Some(entry) } else { None }
    }

    /// What it does to its key, if that is at this revision.
    pub fn effect(&self, current: Option<Revision>) -> Option<Change> {
        match self {
            Self::Put(entry) => Some(Change::Put(entry.clone())),
            Self::RemoveAt(_, revision) if current != Some(*revision) => None,
            Self::Remove(key) | Self::RemoveAt(key, _) => current.map(|_| Change::Removed(key.clone())),
        }
    }
}

/// Carries out a transaction on a map. If the conditions hold, it gives each change, with the entry that it has replaced.
pub fn transact_on(
    entries: &mut BTreeMap<String, Entry>,
    conditions: &[Condition],
    writes: &[Write],
) -> Option<Vec<(Change, Option<Entry>)>> {
    let holds = conditions.iter().all(|(key, revision)| entries.get(key).map(|entry| entry.revision) == *revision);
    let make = |write: &Write| {
        let change = write.effect(entries.get(write.key()).map(|entry| entry.revision))?;
        Some((change.clone(), change.apply(entries)))
    };
    holds.then(|| writes.iter().filter_map(make).collect())
}

/// What has happened to a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// It has a new value.
    Put(Entry),
    /// It is gone.
    Removed(String),
}

impl Change {
    /// The key that has changed.
    pub fn key(&self) -> &str {
        let (Self::Put(Entry { key, .. }) | Self::Removed(key)) = self;
        key
    }

    /// Makes the same change to a copy.
    pub fn apply(self, entries: &mut BTreeMap<String, Entry>) -> Option<Entry> {
        match self {
            Self::Put(entry) => entries.insert(entry.key.clone(), entry),
            Self::Removed(key) => entries.remove(&key),
        }
    }
}

/// Keys that follow each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The least key that is in it.
    pub start: String,
    /// The least bytes that are past it.
    pub end: Vec<u8>,
    /// Only so many entries are read, from the start.
    pub limit: Option<usize>,
    /// Whether the entries are read with empty values.
    pub is_keys_only: bool,
}

impl Range {
    /// Only this key.
    pub fn key(key: &str) -> Self {
        Self { end: [key.as_bytes(), &[0]].concat(), ..Self::prefix(key) }
    }

    /// All keys that begin so.
    pub fn prefix(prefix: &str) -> Self {
        // No text has this byte in it.
        Self { start: prefix.into(), end: [prefix.as_bytes(), &[0xFF]].concat(), limit: None, is_keys_only: false }
    }

    /// Only the keys that come after this one, such as the last of a page.
    pub fn after(self, key: &str) -> Self {
        Self { start: self.start.max(format!("{key}\0")), ..self }
    }

    /// Only the keys that come before this one.
    pub fn before(self, key: &str) -> Self {
        Self { end: self.end.min(key.into()), ..self }
    }

    /// Only the first so many, and at least one. etcd still counts the others, which takes it about 0.1 µs each.
    pub fn limit(self, entries: usize) -> Self {
        Self { limit: Some(entries.max(1)), ..self }
    }

    /// Without the values.
    pub fn keys_only(self) -> Self {
        Self { is_keys_only: true, ..self }
    }

    pub(crate) fn is_key(&self) -> bool {
        self.end.strip_suffix(&[0]) == Some(self.start.as_bytes())
    }

    /// Whether the key is between its bounds.
    pub fn contains(&self, key: &str) -> bool {
        *self.start <= *key && *key.as_bytes() < *self.end
    }

    /// What it has of a map.
    pub fn of<'a, T>(&self, map: &'a BTreeMap<String, T>) -> impl Iterator<Item = (&'a String, &'a T)> {
        let onwards = map.range::<String, _>((Bound::Included(&self.start), Bound::Unbounded));
        onwards.take_while(|(key, _)| self.contains(key)).take(self.limit.unwrap_or(usize::MAX))
    }

    /// What a catalog with these entries would answer.
    pub fn read(&self, entries: &BTreeMap<String, Entry>) -> Vec<Entry> {
        self.of(entries).map(|(_, entry)| self.shown(entry)).collect()
    }

    /// What its watcher is told of a change.
    pub fn sees(&self, change: &Change) -> Option<Change> {
        self.contains(change.key()).then(|| match change {
            Change::Put(entry) => Change::Put(self.shown(entry)),
            Change::Removed(_) => change.clone(),
        })
    }

    fn shown(&self, entry: &Entry) -> Entry {
        Entry { value: if self.is_keys_only { Bytes::new() } else { entry.value.clone() }, ..entry.clone() }
    }
}

/// The catalog cannot be used for now, mostly as no quorum answered in time. A write that ends so may still take
/// effect, even later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unavailable {
    /// No quorum answered, for this reason.
    #[error("no catalog quorum: {0}")]
    NoQuorum(String),
    /// It answers, but will not take this write until someone has dealt with the reason. Waiting will not help.
    #[error("the catalog refuses to write: {0}")]
    Refused(String),
    /// It has started from its disks since the work began.
    #[error("the catalog has just restarted; ask again")]
    Restarted,
    /// It has, and is not believed yet. This says what it waits for.
    #[error("{0}")]
    Closed(String),
    /// A step of several transactions has lost a race.
    #[error("another worker was writing to the catalog at the same moment; ask again")]
    Overtaken,
    /// Too few machines answer to keep a copy of it.
    #[error("too few workers: {0}")]
    TooFewWorkers(String),
    /// Enough do, but their disks have not taken a write.
    #[error("{0}")]
    Unsynced(String),
    /// Something else keeps this worker from it.
    #[error("{0}")]
    Other(String),
}

impl Unavailable {
    /// Whether the write was [refused](Self::Refused).
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused(_))
    }

    /// What a run that is held up by it says.
    pub fn reason(&self) -> Reason {
        let code = match self {
            Self::NoQuorum(_) | Self::Overtaken | Self::Other(_) => Code::NoQuorum,
            Self::Refused(_) => Code::CatalogFull,
            Self::Restarted | Self::Closed(_) => Code::CatalogRestarted,
            Self::TooFewWorkers(_) => Code::TooFewWorkers,
            Self::Unsynced(_) => Code::TooFewDisks,
        };
        Reason::new(code, self)
    }
}
