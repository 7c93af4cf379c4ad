//! Follows a table's log. `delta_kernel` replays it, and after that one listing shows whether only plain commits have been added,
//! and whether all that the replay rests on is still there.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_connectors::{DeltaHead, LogAccess, delta_head};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use serde::{Deserialize, de::IgnoredAny};
use tokio::{
    sync::{Mutex, OnceCell},
    time::{Instant, timeout},
};

use super::{
    Lake,
    audit::Audit,
    checkpoint::NewCheckpoint,
    place::{Place, commit_path},
    strays::Vouched,
};
use crate::sink::{Result, RetryableFailure};

/// A caller waits no longer for a log. The reading goes on, for the next.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same after a failure, so that one table does not slow down the others' progress.
const SHORT_PATIENCE: Duration = Duration::from_millis(200);
const REQUEST_TIME: Duration = Duration::from_secs(60);
const READS_AT_ONCE: usize = 32;
/// New commits that take more are left to the sandbox.
const MOST_FOLLOWED_BYTES: u64 = 1 << 20;
const MOST_FILE_BYTES: u64 = 256 << 20;
/// Unless the table has its own. A stream commits each second, and a checkpoint lists all the files.
const CHECKPOINT_INTERVAL: u64 = 100;

type Outcome = Result<Arc<State>, String>;

/// What one worker knows of one table.
pub struct Log {
    path: String,
    /// With when its reading began.
    known: Mutex<Option<(Instant, Outcome)>>,
    is_failing: AtomicBool,
    /// The last version that is known to have a checkpoint, or for which one was tried.
    checkpointed: AtomicU64,
    /// This worker's commits take turns, or they would only make each other begin again.
    pub turn: Mutex<()>,
    /// Set once the store has been seen to keep a file that exists.
    pub probed: OnceCell<()>,
    /// Whether this worker's last transaction has been committed.
    pub has_committed: AtomicBool,
    pub audit: Audit,
    pub(super) vouched: Vouched,
}

/// A table, as it has been read.
pub struct State {
    pub place: Place,
    /// None if there is no table.
    pub head: Option<DeltaHead>,
    /// The files that a replay needs, in order: the newest checkpoint, and the commits from there on.
    support: Vec<ObjectMeta>,
    /// Whether other workers have been asked if they see this table.
    is_compared: bool,
}

/// What matters here of a line of a commit.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Action {
    txn: Option<Transaction>,
    meta_data: Option<IgnoredAny>,
    protocol: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Transaction {
    app_id: String,
    version: i64,
}

impl Log {
    pub fn new(path: &str) -> Self {
        let (known, is_failing, checkpointed, turn, probed, has_committed, audit, vouched) = Default::default();
        Self { path: path.into(), known, is_failing, checkpointed, turn, probed, has_committed, audit, vouched }
    }

    /// The table as of a moment `after` this one.
    pub async fn read(self: &Arc<Self>, lake: &Arc<Lake>, after: Instant) -> Result<Arc<State>> {
        let patience = if self.is_failing.load(Relaxed) { SHORT_PATIENCE } else { PATIENCE };
        let reading = tokio::spawn(self.clone().read_patiently(lake.clone(), after));
        let Ok(outcome) = timeout(patience, reading).await else {
            self.is_failing.store(true, Relaxed);
            return Err(RetryableFailure::Other("the table is slow to answer".into()));
        };
        outcome.expect("a sandbox catches the panics of a replay").map_err(RetryableFailure::Other)
    }

    pub async fn read_patiently(self: Arc<Self>, lake: Arc<Lake>, after: Instant) -> Outcome {
        let mut known = self.known.lock().await;
        if let Some((_, outcome)) = known.as_ref().filter(|(began_at, _)| *began_at > after) {
            return outcome.clone();
        }
        let (began_at, before) = (Instant::now(), known.as_ref().and_then(|(_, outcome)| outcome.as_deref().ok()));
        let outcome = async { State::read(&lake, lake.place(&self.path).await?, before).await }.await;
        self.is_failing.store(outcome.is_err(), Relaxed);
        known.insert((began_at, outcome.map(Arc::new).map_err(|failure| failure.to_string()))).1.clone()
    }

    /// After a change to the table that no session knows of.
    pub async fn forget(&self) {
        *self.known.lock().await = None;
    }

    /// Writes a checkpoint of the table, if so many commits have come since the last.
    pub async fn add_checkpoint(&self, State { place, head, .. }: &State) -> Result<()> {
        let Some(DeltaHead { version, properties, .. }) = head else { return Ok(()) };
        let interval = properties.get("delta.checkpointInterval").and_then(|it| it.parse().ok());
        let is_due = |last: u64| version.abs_diff(last) >= interval.unwrap_or(CHECKPOINT_INTERVAL);
        if !is_due(self.checkpointed.load(Relaxed)) {
            return Ok(());
        }
        let files = list(place, "0").await?;
        let checkpoints =
            files.iter().filter(|file| file.location.filename().is_some_and(|it| it.contains(".checkpoint.")));
        let last = checkpoints.filter_map(|file| version_of(&file.location)).max().unwrap_or(0);
        self.checkpointed.store(if is_due(last) { *version } else { last }, Relaxed);
        if !is_due(last) {
            return Ok(());
        }
        replay(place, &files, true).await.map(drop)
    }
}

impl State {
    async fn read(lake: &Lake, place: Place, before: Option<&Self>) -> Result<Self> {
        let followed = match before {
            Some(before) => before.follow(&place).await?,
            None => None,
        };
        let mut state = match followed {
            Some(state) => state,
            None => Self::read_anew(place).await?,
        };
        if !state.is_compared {
            let oldest = state.support.iter().find_map(|file| commit_of(&state.place, file)).map(commit_path);
            state.is_compared = lake.compare_logs(&state.place, state.head.is_some(), oldest.as_deref()).await?;
        }
        Ok(state)
    }

    async fn read_anew(place: Place) -> Result<Self> {
        let files = list(&place, "0").await?;
        if files.iter().all(|file| version_of(&file.location).is_none()) {
            return Ok(Self { place, head: None, support: Vec::new(), is_compared: false });
        }
        let head = replay(&place, &files, false).await.map_err(|failure| match start_of(&files) {
            Some(_) => failure,
            None => RetryableFailure::Other(
                "the table's log has lost its start, as when it is dropped during a commit. Restore the table, or remove what is left of it".into(),
            ),
        })?;
        Ok(Self { support: support_in(&place, files), place, head: Some(head), is_compared: false })
    }

    /// With the commits since, unless one of those changes more than files and transactions, or the log is not as it was.
    async fn follow(&self, place: &Place) -> Result<Option<Self>> {
        let (Some(head), Some(start)) = (&self.head, self.support.first().and_then(|it| version_of(&it.location)))
        else {
            return Ok(None);
        };
        let files = list(place, &format!("{start:020}")).await?;
        let is_there = |old: &ObjectMeta| {
            files.binary_search_by(|it| it.location.cmp(&old.location)).is_ok_and(|at| files[at] == *old)
        };
        // A gap is no end, as old commits are cleaned up.
        let last = files.iter().filter_map(|file| version_of(&file.location)).max().unwrap_or(0);
        let later = Vec::from_iter(files.iter().filter(|file| commit_of(place, file) > Some(head.version)));
        let is_small = later.iter().map(|file| file.size).sum::<u64>() <= MOST_FOLLOWED_BYTES;
        if !self.support.iter().all(is_there) || head.version + later.len() as u64 != last || !is_small {
            return Ok(None);
        }
        let mut head = DeltaHead { version: last, ..head.clone() };
        for commit in fetch(place, later.iter().map(|file| file.location.clone()).collect()).await? {
            if commit.is_empty() {
                return Ok(None);
            }
            for action in serde_json::Deserializer::from_slice(&commit).into_iter() {
                let Ok(Action { txn, meta_data: None, protocol: None }) = action else { return Ok(None) };
                head.transactions.extend(txn.map(|txn| (txn.app_id, txn.version)));
            }
        }
        Ok(Some(Self {
            place: place.clone(),
            head: Some(head),
            support: support_in(place, files),
            is_compared: self.is_compared,
        }))
    }

    /// Its file, unless a checkpoint has taken its place.
    pub fn commit(&self, version: u64) -> Option<&ObjectMeta> {
        let file = self.place.commit(version);
        self.support.iter().rfind(|it| it.location == file)
    }
}

/// The version from which these files of a log can be replayed: that of the newest whole checkpoint, or else that of the first commit.
pub fn start_of(files: &[ObjectMeta]) -> Option<u64> {
    let mut parts_seen = BTreeMap::new();
    files.iter().rev().find_map(|file| {
        let version = version_of(&file.location)?;
        let is_start = match Vec::from_iter(file.location.filename()?.split('.'))[1..] {
            ["json"] => version == 0,
            ["checkpoint", "parquet"] | ["checkpoint", _, "parquet" | "json"] => true,
            ["checkpoint", _, parts, "parquet"] => {
                let seen = parts_seen.entry((version, parts)).or_insert(0u64);
                *seen += 1;
                parts.parse() == Ok(*seen)
            }
            _ => false,
        };
        is_start.then_some(version)
    })
}

fn support_in(place: &Place, mut files: Vec<ObjectMeta>) -> Vec<ObjectMeta> {
    let start = start_of(&files).unwrap_or(0);
    let is_checkpoint = |file: &ObjectMeta| file.location.filename().is_some_and(|it| it.contains(".checkpoint."));
    files.retain(|file| {
        commit_of(place, file) >= Some(start) || (is_checkpoint(file) && version_of(&file.location) == Some(start))
    });
    files
}

/// The file's version, if it is a commit.
fn commit_of(place: &Place, file: &ObjectMeta) -> Option<u64> {
    version_of(&file.location).filter(|&version| file.location == place.commit(version))
}

/// Whether the folder has any part of a log.
pub async fn exists(place: &Place) -> Result<bool> {
    in_time(
        place.store.list(Some(&place.log())).try_any(|file| std::future::ready(version_of(&file.location).is_some())),
    )
    .await
}

pub async fn replay(place: &Place, files: &[ObjectMeta], with_checkpoint: bool) -> Result<DeltaHead> {
    let log = files.iter().filter_map(|file| Some((file.location.filename()?.to_owned(), file.size))).collect();
    let (place, runtime) = (place.clone(), tokio::runtime::Handle::current());
    let replay = move || {
        let checkpoint = RefCell::new(NewCheckpoint::default());
        let serve = |requests: Vec<(&str, &LogAccess)>| {
            let outcome = match requests[..] {
                [(path, LogAccess::Write(offset, bytes))] => {
                    let written = runtime.block_on(checkpoint.borrow_mut().write(&place, path, *offset, bytes));
                    written.map(|()| vec![Bytes::new()])
                }
                [(path, LogAccess::Part(range))] => {
                    let file = place.file(path);
                    runtime.block_on(in_time(place.store.get_range(&file, range.clone()))).map(|part| vec![part])
                }
                _ => runtime.block_on(fetch(&place, requests.iter().map(|(path, _)| place.file(path)).collect())),
            };
            outcome.map_err(|it| it.to_string())
        };
        let (head, mut checkpoint) = (delta_head(log, with_checkpoint, &serve), checkpoint.into_inner());
        let finished = if head.is_ok() { runtime.block_on(checkpoint.finish(&place)) } else { Ok(()) };
        runtime.block_on(checkpoint.abandon());
        finished.map_err(|it| it.to_string()).and(head)
    };
    let head = tokio::task::spawn_blocking(replay).await;
    head.expect("a sandbox catches the panics of a replay").map_err(RetryableFailure::Other)
}

/// The files in the log whose names come after this one, in order.
pub async fn list(place: &Place, after: &str) -> Result<Vec<ObjectMeta>> {
    let log = place.log();
    let mut files: Vec<_> =
        in_time(place.store.list_with_offset(Some(&log), &place.in_log(after)).try_collect()).await?;
    files.retain(|file| file.location.parts().count() == log.parts().count() + 1);
    files.sort_by(|one, other| one.location.cmp(&other.location));
    Ok(files)
}

/// All of each of some files of the log.
pub async fn fetch(place: &Place, files: Vec<Path>) -> Result<Vec<Bytes>> {
    let read = |file: Path| async move {
        let found = in_time(place.store.get(&file)).await?;
        if found.meta.size > MOST_FILE_BYTES {
            return Err(RetryableFailure::Other(format!("a file of the log is over {} MiB", MOST_FILE_BYTES >> 20)));
        }
        in_time(found.bytes()).await
    };
    stream::iter(files).map(read).buffered(READS_AT_ONCE).try_collect().await
}

pub async fn in_time<T>(request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
    Ok(timeout(REQUEST_TIME, request)
        .await
        .map_err(|_| RetryableFailure::Other("the table does not answer".into()))??)
}

pub fn unless_missing<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        other => other.map(Some),
    }
}

pub fn version_of(file: &Path) -> Option<u64> {
    file.filename()?.split_once('.').filter(|(digits, _)| digits.len() == 20)?.0.parse().ok()
}
