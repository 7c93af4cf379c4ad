//! A sink writer's transactions in tables.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use baton_connectors::DeltaHead;
use baton_frontend::Scrutiny;
use baton_protocol::{
    Version,
    delivery::{Delivery, Wanted},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    Lake, Target,
    audit::{RECIPE, Recipe},
    columns,
    log::{self, Log, State},
    marks::Marks,
    now_ms,
    place::{Place, commit_path},
    staging::{Staged, Staging, require_files, require_values},
    strays::{PREDECESSOR, Predecessor, TAKEN_BACK, withdraw_if_stray},
};
use crate::{
    sink::{
        Change, Committed, Legacy, Proviso, Receipt, Result, RetryableFailure, Rows, Run, Seats, Session, Sink, Traces,
    },
    transaction::PageRows,
};

const REQUESTS_AT_ONCE: usize = 32;
/// How often a commit may find that another writer's has come first. Then its files are written anew.
pub const ATTEMPTS: u32 = 200;
const MOST_BACKOFF: Duration = Duration::from_millis(100);
/// Files that were seen so lately are not looked for again, or a commit of many would never be the first.
const SEEN_LATELY: Duration = Duration::from_secs(1);
/// For how long a vacuum spares the files that no commit names, unless the table says otherwise.
const RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// Where it says next to nothing, no age is safe, and this one at least lets a commit through.
const LEAST_RETENTION: Duration = Duration::from_secs(3600);

/// The tables that runs have under one name of a connection.
#[derive(Clone)]
pub struct Tables {
    lake: Arc<Lake>,
    /// By the run's uid.
    of_runs: Arc<Mutex<BTreeMap<String, OfRun>>>,
}

#[derive(Clone)]
struct OfRun {
    id: String,
    path: String,
    log: Arc<Log>,
}

struct TableSession {
    tables: Tables,
    /// What it says of a table is from after this moment: its opening, or its last commit.
    fresh_from: Mutex<Instant>,
    staged: Mutex<Option<Staging>>,
}

/// A table that can take a run's rows.
struct Checked {
    state: Arc<State>,
    /// Its columns that may not be NULL.
    required: Vec<String>,
}

impl Tables {
    pub fn new(lake: Arc<Lake>) -> Self {
        Self { lake, of_runs: Arc::default() }
    }

    /// Those that are deleted are left out.
    async fn find(&self, connection: &str, uids: &[&str]) -> Result<Vec<(String, OfRun)>> {
        let pick = |all: &BTreeMap<String, OfRun>| {
            Vec::from_iter(uids.iter().filter_map(|&uid| Some((uid.to_owned(), all.get(uid)?.clone()))))
        };
        let known = pick(&self.of_runs.lock());
        if known.len() == uids.len() {
            return Ok(known);
        }
        let all = BTreeMap::from_iter(self.lake.worker.runs_to_deliver().await?.into_iter().filter_map(|run| {
            let path = run.deliveries.into_iter().find(|it| it.connection == connection)?.table;
            Some((run.uid, OfRun { id: run.id, log: self.lake.log(&path), path }))
        }));
        let found = pick(&all);
        *self.of_runs.lock() = all;
        Ok(found)
    }
}

#[async_trait]
impl Sink for Tables {
    async fn connect(&self, _: Option<&Seats>) -> Result<Box<dyn Session>> {
        Ok(Box::new(TableSession { tables: self.clone(), fresh_from: Instant::now().into(), staged: Mutex::default() }))
    }

    async fn look_for_files(&self, connection: &str, uid: &str, scrutiny: Scrutiny) -> Result<()> {
        let Some((_, OfRun { log, .. })) = self.find(connection, &[uid]).await?.pop() else { return Ok(()) };
        let of = (uid.to_owned(), connection.to_owned());
        self.lake.last_looks.take(of.clone(), scrutiny, log.audit_run(self.lake.clone(), of, scrutiny).boxed()).await
    }
}

impl TableSession {
    fn log(&self, run: &Run) -> Arc<Log> {
        self.tables.lake.log(&run.sinks[0].table)
    }

    async fn state(&self, run: &Run) -> Result<Arc<State>> {
        let after = *self.fresh_from.lock();
        self.log(run).read_patiently(self.tables.lake.clone(), after).await.map_err(RetryableFailure::Other)
    }

    fn forget(&self) {
        *self.fresh_from.lock() = Instant::now();
    }

    async fn target(&self, run: &Run) -> Result<Target> {
        self.tables.lake.target(&run.id, &run.uid, &run.connection).await
    }

    /// Fails unless the run's progress is at `from`, and the table, if there is one, can take its rows.
    async fn check(&self, run: &Run, target: &Target, from: Option<Version>) -> Result<Checked> {
        let state = self.state(run).await?;
        self.tables.lake.worker.may_write(&run.id, &run.uid, &state.place.name).await?;
        self.log(run).vouch(&state, &marks(run)).await?;
        if let Some(damage) = self.log(run).audit.damage(&run.uid, &run.connection) {
            return Err(RetryableFailure::Other(damage.reason));
        } else if state.head.as_ref().and_then(|head| marks(run).version(head)) != from {
            return Err(RetryableFailure::Fenced);
        }
        let required = state.head.as_ref().map(|head| columns::check(head, target)).transpose();
        Ok(Checked { required: required.map_err(RetryableFailure::Other)?.unwrap_or_default(), state })
    }

    /// Comes before each transaction. A worker that cannot commit so writes no files, and gives way to one that can.
    async fn try_after_failure(&self, run: &Run, place: &Place) -> Result<()> {
        if self.log(run).has_committed.swap(false, Relaxed) { Ok(()) } else { place.try_writing().await }
    }

    /// Moves the progress in the table's next commit, with the files that are staged and the `receipt` for those.
    async fn append(
        &self,
        run: &Run,
        (from, to): (Option<Version>, Version),
        receipt: Option<&Receipt>,
        (heir_of, proviso): (Option<&str>, Option<Proviso<'_>>),
    ) -> Result<()> {
        let (target, log) = (self.target(run).await?, self.log(run));
        let (began_at, staged, unnamed) = match self.staged.lock().take() {
            Some(Staging { began_at, jobs, unnamed }) => (began_at, jobs, Some(unnamed)),
            None => (SystemTime::now(), Vec::new(), None),
        };
        let (turn, mut seen_at) = (log.turn.lock().await, None::<Instant>);
        for attempt in 0..ATTEMPTS {
            self.forget();
            let Checked { state, required } = self.check(run, &target, from).await?;
            let (place, head) = (&state.place, state.head.as_ref());
            require_values(&staged, &required)?;
            if head.is_none() {
                place.require_free().await?;
            }
            let probing = log.probed.get_or_try_init(|| place.require_put_if_absent()).await;
            probing.map_err(|failure| RetryableFailure::Unread(failure.to_string(), Wanted::Writing))?;
            if from.is_none() && attempt == 0 {
                self.try_after_failure(run, place).await?;
            }
            if head.is_none() {
                self.tables.lake.require_shared(place).await?;
            }
            if let Some(proviso) = proviso {
                proviso().await?;
            }
            if seen_at.is_none_or(|at| at.elapsed() > SEEN_LATELY) {
                require_files(place, &staged).await?;
                seen_at = Some(Instant::now());
            }
            let retention = head.and_then(|head| head.retention).unwrap_or(RETENTION).max(LEAST_RETENTION);
            if began_at.elapsed().is_ok_and(|age| age > retention / 2) {
                return Err(RetryableFailure::Other("the new files are so old that a vacuum may remove them".into()));
            }
            let version = head.map_or(0, |head| head.version + 1);
            let mut actions = actions(run, (&target, head), (to, receipt), &staged);
            actions.extend(heir_of.map(|parent| Marks::new(parent, &run.connection).add_heir(&run.uid)));
            let predecessor = Predecessor::new(&state, from);
            predecessor.iter().for_each(|it| actions[0]["commitInfo"][PREDECESSOR] = json!(it));
            let lines = Bytes::from(String::from_iter(actions.iter().map(|action| format!("{action}\n"))));
            unnamed.iter().for_each(|unnamed| _ = unnamed.keep());
            if place.put_commit(version, lines).await? {
                if let Some(predecessor) = &predecessor
                    && withdraw_if_stray((place, version), predecessor, &actions, &marks(run)).await?
                {
                    unnamed.iter().for_each(|unnamed| {
                        staged.iter().flat_map(|job| &job.names).for_each(|(name, _)| unnamed.add(name))
                    });
                    return Err(RetryableFailure::Other(TAKEN_BACK.into()));
                }
                self.forget();
                log.has_committed.store(true, Relaxed);
                drop(turn);
                // This reading also shows the commit to older sessions.
                if let Err(failure) = async { log.add_checkpoint(&*self.state(run).await?).await }.await {
                    tracing::warn!(run = run.id, version, %failure, "a table has got no checkpoint");
                }
                return Ok(());
            }
            sleep(MOST_BACKOFF.min(Duration::from_millis(5) * attempt).mul_f64(rand::random())).await;
        }
        Err(RetryableFailure::Other("other writers of the table keep coming first".into()))
    }
}

#[async_trait]
impl Session for TableSession {
    async fn progress(&self, connection: &str, uids: &[&str]) -> Result<BTreeMap<String, Committed>> {
        let (runs, after) = (self.tables.find(connection, uids).await?, *self.fresh_from.lock());
        let logs = BTreeMap::from_iter(runs.iter().map(|(_, run)| (&run.path, &run.log)));
        let lake = &self.tables.lake;
        let read = logs.into_iter().map(|(path, log)| {
            let reading = async move {
                let state = log.read(lake, after).await?;
                log.audit(lake, after).await;
                Ok::<_, RetryableFailure>(state)
            };
            reading.map(move |state| (path, state)).boxed()
        });
        let states: BTreeMap<_, _> =
            stream::iter(Vec::from_iter(read)).buffer_unordered(REQUESTS_AT_ONCE).collect().await;
        let vouched = runs.iter().map(|(uid, run)| {
            let state = states[&run.path].as_ref().map_err(ToString::to_string);
            let vouching = async move {
                let (state, marks) = (state?, Marks::new(uid, connection));
                run.log.vouch(state, &marks).await.map(|()| state).map_err(|failure| failure.to_string())
            };
            vouching.boxed()
        });
        let vouched: Vec<_> = stream::iter(Vec::from_iter(vouched)).buffered(REQUESTS_AT_ONCE).collect().await;
        let committed = |((uid, run), state): (&(String, OfRun), Result<&Arc<State>, String>)| {
            let mut found = match state {
                Ok(state) => Marks::new(uid, connection).committed(state.head.as_ref()?, &run.id, &run.path),
                Err(failure) => Committed::unknown(failure),
            };
            if let Some(damage) = run.log.audit.damage(uid, connection) {
                found.progress.version = found.progress.version.min(damage.after);
            }
            Some((uid.clone(), found))
        };
        Ok(runs.iter().zip(vouched).filter_map(committed).collect())
    }

    async fn mark(&self, run: &Run, version: Version, heir_of: Option<&str>, proviso: Proviso<'_>) -> Result<()> {
        self.append(run, (None, version), None, (heir_of, Some(proviso))).await
    }

    async fn legacy(&self, run: &Run, uid: &str) -> Result<Legacy> {
        let (state, marks) = (self.state(run).await?, Marks::new(uid, &run.connection));
        let legacy = |head| Legacy { version: marks.version(head).unwrap_or(0), heirs: marks.heirs(head) };
        Ok(state.head.as_ref().map(legacy).unwrap_or_default())
    }

    async fn begin(&self, change: &Change<'_>, _: &[(&Delivery, SchemaRef)]) -> Result<()> {
        let checked = self.check(change.run, &self.target(change.run).await?, Some(change.from)).await?;
        self.try_after_failure(change.run, &checked.state.place).await
    }

    async fn try_writing(&self, run: &Run) -> Result<()> {
        let State { place, head, .. } = &*self.state(run).await?;
        place.require_put_if_absent().await?;
        place.try_writing().await?;
        if head.is_none() { self.tables.lake.require_shared(place).await } else { Ok(()) }
    }

    async fn stage(&self, source: &PageRows<'_>, batches: &[Rows<'_>]) -> Result<Vec<u64>> {
        let (target, state) = (self.target(source.run).await?, self.state(source.run).await?);
        let witness = commit_path(state.head.as_ref().ok_or(RetryableFailure::Fenced)?.version);
        let (staging, digests) =
            self.tables.lake.stage(source, batches, (&target, &state.place, Some(&witness))).await?;
        *self.staged.lock() = Some(staging);
        Ok(digests)
    }

    async fn commit(&self, change: &Change<'_>, receipt: &Receipt) -> Result<()> {
        self.append(change.run, (Some(change.from), change.to), Some(receipt), (None, None)).await
    }

    /// To search a table would mean to read all of it.
    async fn traces(&self, run: &Run) -> Result<Traces> {
        Ok(if self.state(run).await?.head.is_some() { Traces::Hidden } else { Traces::None })
    }

    /// Each commit keeps its own, until the log is cleaned up.
    async fn kept_receipts(&self, run: &Run, oldest: Version) -> Result<Vec<Receipt>> {
        let (state, mut receipts) = (self.state(run).await?, Vec::<Receipt>::new());
        let mut end = state.head.as_ref().filter(|_| oldest > 0).map_or(0, |head| head.version + 1);
        while end > 0 && receipts.iter().all(|receipt| receipt.last >= oldest) {
            let versions = end.saturating_sub(REQUESTS_AT_ONCE as u64)..end;
            end = versions.start;
            let read = versions.map(|version| log::fetch(&state.place, vec![state.place.commit(version)]).boxed());
            let commits = futures::future::join_all(Vec::from_iter(read)).await;
            if commits.iter().all(Result::is_err) {
                break;
            }
            receipts.extend(commits.into_iter().flatten().flatten().filter_map(|commit| {
                let first: Value = serde_json::from_slice(commit.split(|&byte| byte == b'\n').next()?).ok()?;
                serde_json::from_value(first["commitInfo"][marks(run).name()].clone()).ok()
            }));
        }
        Ok(receipts)
    }
}

fn marks(run: &Run) -> Marks {
    Marks::new(&run.uid, &run.connection)
}

/// Those of the commit that follows `head`.
fn actions(
    run: &Run,
    (target, head): (&Target, Option<&DeltaHead>),
    (to, receipt): (Version, Option<&Receipt>),
    staged: &[Staged],
) -> Vec<Value> {
    let (marks, now, partition_by) = (marks(run), now_ms(), &target.destination.partition_by);
    let info = json!({"commitInfo": {
        "timestamp": now, "operation": "WRITE", "isBlindAppend": true, "engineInfo": concat!("Baton/", env!("CARGO_PKG_VERSION")),
        "operationParameters": {"mode": "Append", "partitionBy": json!(partition_by).to_string()},
        "userMetadata": format!("run {} up to version {to}", run.id),
    }});
    let mut actions = vec![info, marks.set_version(to)];
    match (head, receipt) {
        (None, _) => actions.extend(columns::creation(target)),
        (Some(_), None) => {}
        (Some(head), Some(new)) => {
            let sum = new.added_to(marks.receipt(head).as_ref());
            let adjusted = marks.adjusted(head) + staged.iter().map(|job| job.written.adjusted).sum::<u64>();
            actions.extend(marks.set_receipt(&sum, adjusted, head.version + 1));
            actions[0]["commitInfo"][marks.name()] = json!(sum);
            if !staged.is_empty() {
                let (id, uid, connection) = (run.id.clone(), run.uid.clone(), run.connection.clone());
                let jobs = staged.iter().map(Staged::recipe).collect();
                actions[0]["commitInfo"][RECIPE] = json!(Recipe { id, uid, connection, after: new.after, jobs });
            }
        }
    }
    let files = staged.iter().flat_map(|job| job.names.iter().zip(&job.written.files));
    let indexed = head.map_or(&[][..], |head| &head.indexed);
    actions.extend(files.map(|((name, bytes), contents)| {
        let values = BTreeMap::from_iter(partition_by.iter().zip(&contents.partition));
        json!({"add": {
            "path": super::partitions::as_uri(name), "partitionValues": values, "size": bytes, "modificationTime": now, "dataChange": true,
            "stats": super::statistics::only_of(&contents.statistics, indexed),
        }})
    }));
    actions
}
