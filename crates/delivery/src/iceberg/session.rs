//! A sink writer's transactions in tables.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use baton_connectors::{CatalogError, IcebergCatalog, iceberg_path};
use baton_protocol::{
    Version,
    delivery::{Delivery, in_catalog},
};
use futures::{FutureExt, StreamExt, future::try_join_all, stream};
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    columns::{self, Statistics},
    manifests::Append,
    marks::{self, Mark},
    table::{Metadata, Table},
};
use crate::{
    delta::{
        Lake, Target,
        columns::table_fields,
        log::{fetch, in_time},
        now_ms,
        place::Place,
        staging::{Layout, Staged, Staging, require_files, require_values},
        unnamed::Unnamed,
    },
    sink::{Change, Committed, Receipt, Result, RetryableFailure, Rows, Run, Session, Sink, Traces},
    transaction::PageRows,
};

const REQUESTS_AT_ONCE: usize = 16;
/// How often a commit may find that another writer's has come first. Then its files are written anew.
const ATTEMPTS: u32 = 50;
const MOST_BACKOFF: Duration = Duration::from_millis(200);
/// Spark removes no file that is less than a day old, though no snapshot names it.
const MOST_AGE: Duration = Duration::from_secs(12 * 3600);

/// The tables that runs have under one name of a connection.
#[derive(Clone)]
pub struct Catalogs(Arc<Shared>);

struct Shared {
    lake: Arc<Lake>,
    /// By the operator's name.
    catalogs: Mutex<BTreeMap<String, Arc<IcebergCatalog>>>,
    /// As destinations name them.
    tables: Mutex<BTreeMap<String, Weak<Table>>>,
    /// By the run's uid.
    runs: Mutex<BTreeMap<String, OfRun>>,
}

#[derive(Clone)]
struct OfRun {
    id: String,
    name: String,
    table: Result<Arc<Table>, String>,
}

struct TableSession {
    shared: Arc<Shared>,
    opened_at: Instant,
    /// The table as the transaction has found it.
    begun: Mutex<Option<Checked>>,
    staging: Mutex<Option<(Layout, Staging)>>,
}

/// A table that can take a run's rows.
struct Checked {
    metadata: Arc<Metadata>,
    place: Place,
    layout: Layout,
    mark: Mark,
    /// Its columns that may not be NULL.
    required: Vec<String>,
}

impl Catalogs {
    pub fn new(lake: Arc<Lake>) -> Self {
        let (catalogs, tables, runs) = Default::default();
        Self(Arc::new(Shared { lake, catalogs, tables, runs }))
    }
}

#[async_trait]
impl Sink for Catalogs {
    async fn connect(&self) -> Result<Box<dyn Session>> {
        Ok(Box::new(TableSession {
            shared: self.0.clone(),
            opened_at: Instant::now(),
            begun: Mutex::default(),
            staging: Mutex::default(),
        }))
    }
}

impl Shared {
    async fn table(&self, name: &str) -> Result<Arc<Table>, String> {
        let (connection, table) = in_catalog(name);
        if !self.catalogs.lock().contains_key(connection) {
            let connection = connection.to_owned();
            let open = move || IcebergCatalog::new(&connection).map(|catalog| (connection, Arc::new(catalog)));
            let opened = tokio::task::spawn_blocking(open).await.expect("it does not panic")?;
            self.catalogs.lock().extend([opened]);
        }
        let mut tables = self.tables.lock();
        Ok(tables.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let table = Arc::new(Table::new(self.catalogs.lock()[connection].clone(), table));
            tables.retain(|_, table| table.strong_count() > 0);
            tables.insert(name.into(), Arc::downgrade(&table));
            table
        }))
    }

    async fn table_of(&self, run: &Run) -> Result<Arc<Table>> {
        self.table(&run.sinks[0].table).await.map_err(RetryableFailure::Other)
    }

    /// As it is now.
    async fn read(&self, run: &Run) -> Result<Option<Arc<Metadata>>> {
        self.table_of(run).await?.read(Instant::now()).await.map_err(RetryableFailure::Other)
    }

    async fn list_runs(&self, connection: &str) -> Result<()> {
        let mut all = BTreeMap::new();
        for run in self.lake.worker.runs_to_deliver().await? {
            if let Some(Delivery { table: name, .. }) =
                run.deliveries.into_iter().find(|it| it.connection == connection)
            {
                all.insert(run.uid, OfRun { id: run.id, table: self.table(&name).await, name });
            }
        }
        *self.runs.lock() = all;
        Ok(())
    }

    async fn target(&self, run: &Run) -> Result<Target> {
        self.lake.target(&run.id, &run.uid, &run.connection).await
    }

    /// Fails unless the run's rows may go there.
    async fn place(&self, run: &Run, location: &str) -> Result<Place> {
        let path = iceberg_path(location);
        if !path.starts_with('/') && !path.starts_with("s3://") {
            return Err(RetryableFailure::Other("the table is neither in a folder nor in S3".into()));
        }
        let place = self.lake.place(&path).await?;
        self.lake.worker.may_write(&run.id, &run.uid, &place.name).await?;
        Ok(place)
    }

    /// Fails unless the run's progress is at `from`, and the table can take its rows.
    async fn check(&self, run: &Run, target: &Target, from: Option<Version>) -> Result<Checked> {
        let metadata = self.read(run).await?.ok_or(RetryableFailure::Fenced)?;
        let mark = Mark::find(&metadata.0["properties"], &marks::name(&run.uid, &run.connection));
        if mark.as_ref().map(|mark| mark.version) != from {
            return Err(RetryableFailure::Fenced);
        }
        let place = self.place(run, metadata.location()).await?;
        let schema = metadata.schema().map_err(RetryableFailure::Other)?;
        let required = columns::check(schema, &table_fields(target)).map_err(RetryableFailure::Other)?;
        let layout = Layout { path: iceberg_path(metadata.location()), schema: schema.to_string() };
        Ok(Checked { metadata, place, layout, mark: mark.unwrap_or_default(), required })
    }
}

impl TableSession {
    /// Moves the progress in a new snapshot, with the files that are staged and the `receipt` for those. Even one without files moves
    /// the branch, as the catalog can compare nothing else.
    async fn append(&self, run: &Run, from: Option<Version>, to: Version, receipt: Option<&Receipt>) -> Result<()> {
        let (shared, staging) = (&self.shared, self.staging.lock().take());
        let (target, table) = (shared.target(run).await?, shared.table_of(run).await?);
        let jobs = staging.as_ref().map_or(&[][..], |(_, staging)| &staging.jobs);
        let _turn = table.turn.lock().await;
        for attempt in 0..ATTEMPTS {
            let Checked { metadata, place, layout, mark, required } = shared.check(run, &target, from).await?;
            if let Some((staged_for, Staging { began_at, .. })) = &staging {
                if *staged_for != layout {
                    return Err(RetryableFailure::Other("the table has changed while its files were written".into()));
                } else if began_at.elapsed().is_ok_and(|age| age > MOST_AGE) {
                    return Err(RetryableFailure::Other("the new files are so old that they may be removed".into()));
                }
            }
            require_values(jobs, &required)?;
            let mark = Mark {
                version: to,
                receipt: receipt.map(|new| new.added_to(mark.receipt.as_ref())),
                adjusted: mark.adjusted + jobs.iter().map(|job| job.written.adjusted).sum::<u64>(),
            };
            let (append, manifests) = (append_to(&metadata, layout, jobs)?, Unnamed::new(&place));
            let read = |uri: String| {
                let (place, path) = (&place, path_in(&metadata, &uri));
                async move { Ok(fetch(place, vec![place.file(&path?)]).await?.remove(0)) }
            };
            let files = append.manifests(read).await?;
            let puts = files.iter().map(|(path, contents)| {
                manifests.add(path);
                let (store, file, contents) = (place.store.clone(), place.file(path), contents.clone());
                in_time(async move { store.put(&file, contents.into()).await }).boxed()
            });
            try_join_all(Vec::from_iter(puts)).await?;
            require_files(&place, jobs).await?;
            let (list, name) = (append.uri(&files[files.len() - 1].0), marks::name(&run.uid, &run.connection));
            let updates = updates(&metadata, &append, &list, (&name, &mark));
            let unnamed = Vec::from_iter(staging.iter().map(|(_, it)| &it.unnamed).chain([&manifests]));
            let names = Vec::from_iter(unnamed.iter().flat_map(|it| it.keep()));
            match table.commit(&metadata, append.parent.as_ref().map(|(id, _)| *id), updates).await {
                // This reading shows the commit to all sessions.
                Ok(()) => return shared.read(run).await.map(drop),
                // A gateway may have sent it twice, so its files stay.
                Err(CatalogError { status: Some(409), .. }) => {}
                Err(CatalogError { status, reason }) => {
                    // A refusal may be that of a second copy, or come from a step after the commit.
                    let is_absent = matches!(shared.read(run).await, Ok(Some(now))
                        if now.snapshots().all(|it| it["snapshot-id"] != append.id));
                    if is_absent && attempt == 0 && matches!(status, Some(400 | 401 | 403 | 422)) {
                        names.iter().for_each(|name| manifests.add(name));
                    }
                    return Err(RetryableFailure::Other(reason));
                }
            }
            sleep(MOST_BACKOFF.min(Duration::from_millis(10) * attempt).mul_f64(rand::random())).await;
        }
        Err(RetryableFailure::Other("other writers of the table keep coming first".into()))
    }
}

#[async_trait]
impl Session for TableSession {
    async fn progress(&self, connection: &str, uids: &[&str]) -> Result<BTreeMap<String, Committed>> {
        let shared = &self.shared;
        if uids.iter().any(|&uid| !shared.runs.lock().contains_key(uid)) {
            shared.list_runs(connection).await?;
        }
        let runs = uids.iter().filter_map(|&uid| Some((uid.to_owned(), shared.runs.lock().get(uid)?.clone())));
        let asking = runs.map(|(uid, OfRun { id, name, table })| {
            let ask = async move {
                let found = match async { table?.read_briefly(self.opened_at).await }.await {
                    Ok(found) => {
                        Mark::find(&found?.0["properties"], &marks::name(&uid, connection))?.committed(&id, &name)
                    }
                    Err(failure) => Committed { failure: Some(failure), ..Committed::default() },
                };
                Some((uid, found))
            };
            ask.boxed()
        });
        let found: Vec<_> = stream::iter(Vec::from_iter(asking)).buffer_unordered(REQUESTS_AT_ONCE).collect().await;
        Ok(found.into_iter().flatten().collect())
    }

    async fn mark(&self, run: &Run, version: Version) -> Result<()> {
        let shared = &self.shared;
        if shared.read(run).await?.is_none() {
            let (table, schema) =
                (shared.table_of(run).await?, columns::creation(&table_fields(&shared.target(run).await?)));
            let _turn = table.turn.lock().await;
            if shared.read(run).await?.is_none() {
                let location = table.planned_location(&schema).await?;
                shared.place(run, &location).await?;
                table.create(&schema, &location).await?;
            }
        }
        match self.append(run, None, version, None).await {
            Err(RetryableFailure::Fenced) => Ok(()),
            outcome => outcome,
        }
    }

    async fn begin(&self, change: &Change<'_>, _: &[(&Delivery, SchemaRef)]) -> Result<()> {
        let checked = self.shared.check(change.run, &self.shared.target(change.run).await?, Some(change.from)).await?;
        checked.place.try_writing_in(&[Layout::DATA]).await?;
        *self.begun.lock() = Some(checked);
        Ok(())
    }

    async fn try_writing(&self, run: &Run) -> Result<()> {
        let metadata = self.shared.read(run).await?.ok_or(RetryableFailure::Fenced)?;
        self.shared.place(run, metadata.location()).await?.try_writing_in(&[Layout::DATA]).await
    }

    async fn stage(&self, source: &PageRows<'_>, batches: &[Rows<'_>]) -> Result<Vec<u64>> {
        let (shared, mut target) = (&self.shared, self.shared.target(source.run).await?);
        let Checked { metadata, place, layout, .. } = self.begun.lock().take().expect("a transaction has begun");
        let list = metadata.snapshot().map_err(RetryableFailure::Other)?.and_then(|it| it["manifest-list"].as_str());
        let witness = list.map(|uri| path_in(&metadata, uri)).transpose()?;
        target.layout = Some(layout.clone());
        let (staging, digests) = shared.lake.stage(source, batches, (&target, &place, witness.as_deref())).await?;
        *self.staging.lock() = Some((layout, staging));
        Ok(digests)
    }

    async fn commit(&self, change: &Change<'_>, receipt: &Receipt) -> Result<()> {
        self.append(change.run, Some(change.from), change.to, Some(receipt)).await
    }

    /// To search a table would mean to read all of it.
    async fn traces(&self, run: &Run) -> Result<Traces> {
        Ok(if self.shared.read(run).await?.is_some() { Traces::Hidden } else { Traces::None })
    }

    /// Each snapshot keeps its own, until it is expired.
    async fn kept_receipts(&self, run: &Run, _: Version) -> Result<Vec<Receipt>> {
        let (metadata, name) = (self.shared.read(run).await?, marks::name(&run.uid, &run.connection));
        let snapshots = metadata.iter().flat_map(|it| it.snapshots());
        Ok(snapshots.filter_map(|it| Mark::find(&it["summary"], &name)?.receipt).collect())
    }
}

/// A worker reads nothing else for a table than what is in its folder.
fn path_in(metadata: &Metadata, uri: &str) -> Result<String> {
    let path = iceberg_path(uri).strip_prefix(&format!("{}/", iceberg_path(metadata.location()))).map(String::from);
    path.ok_or_else(|| RetryableFailure::Other("the table has manifests outside its folder".into()))
}

fn append_to(metadata: &Metadata, layout: Layout, jobs: &[Staged]) -> Result<Append> {
    let parent = metadata.snapshot().map_err(RetryableFailure::Other)?;
    let files = jobs.iter().flat_map(|job| job.names.iter().zip(&job.written.files));
    Ok(Append {
        location: metadata.location().into(),
        schema: layout.schema,
        spec_id: metadata.0["default-spec-id"].as_i64().unwrap_or(0) as i32,
        id: rand::random_range(1..i64::MAX),
        sequence_number: metadata.0["last-sequence-number"].as_i64().unwrap_or(0).saturating_add(1),
        parent: parent.and_then(|it| Some((it["snapshot-id"].as_i64()?, it["manifest-list"].as_str()?.into()))),
        files: files.map(|((path, bytes), contents)| (path.clone(), *bytes, contents.statistics.clone())).collect(),
    })
}

/// Those that make the snapshot the current one, and set the mark.
fn updates(metadata: &Metadata, append: &Append, list: &str, (name, mark): (&str, &Mark)) -> Value {
    let (mark, parent) = (json!(mark).to_string(), metadata.snapshot().ok().flatten());
    let rows = |text: &str| serde_json::from_str::<Statistics>(text).expect("this same program has encoded them").rows;
    let mut summary = json!({"operation": "append", "engine-name": "Baton", name: mark});
    for (count, added) in [
        ("data-files", Some(append.files.len() as u64)),
        ("records", Some(append.files.iter().map(|(.., statistics)| rows(statistics)).sum())),
        ("files-size", Some(append.files.iter().map(|(_, bytes, _)| bytes).sum())),
        ("delete-files", None),
        ("position-deletes", None),
        ("equality-deletes", None),
    ] {
        let total = format!("total-{count}");
        if let Some(before) = parent.map_or(Some(0u64), |it| it["summary"][&total].as_str()?.parse().ok()) {
            summary[total] = before.saturating_add(added.unwrap_or(0)).to_string().into();
        }
        if let Some(added) = added {
            summary[format!("added-{count}")] = added.to_string().into();
        }
    }
    let mut snapshot = json!({
        "snapshot-id": append.id, "sequence-number": append.sequence_number, "manifest-list": list, "summary": summary,
        "timestamp-ms": now_ms().max(metadata.0["last-updated-ms"].as_i64().unwrap_or(0)),
        "schema-id": metadata.0["current-schema-id"],
    });
    if let Some((id, _)) = &append.parent {
        snapshot["parent-snapshot-id"] = json!(id);
    }
    // The branch's rules for expiry are replaced too, unless they are repeated.
    let mut branch =
        metadata.0["refs"]["main"].as_object().cloned().map_or_else(|| json!({"type": "branch"}), Value::from);
    (branch["action"], branch["ref-name"]) = ("set-snapshot-ref".into(), "main".into());
    branch["snapshot-id"] = append.id.into();
    json!([{"action": "add-snapshot", "snapshot": snapshot}, branch, {"action": "set-properties", "updates": {name: mark}}])
}
