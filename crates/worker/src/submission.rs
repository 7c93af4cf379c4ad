//! A submitted workflow with its pinned inputs. It cannot be made again, so it is kept in the catalog, with a spare
//! copy beside the run's checkpoint.

use std::{collections::VecDeque, sync::Arc};

use arrow::datatypes::SchemaRef;
use baton_catalog::{Catalog, Unavailable};
use baton_connectors::{File, InputError, Snapshot};
use baton_plan::Graph;
use baton_protocol::{
    Digest,
    admission::Demand,
    codec,
    record::RunRecord,
    view::{Mistake, NamedTable, Refusal, SavedVersion, Submit},
};
use baton_sql::{InputFacts, InputPath, Workflow};
use baton_store::Store;
use bytes::Bytes;
use futures::future::{join, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Tuning, admission, cluster::WITNESS_PATIENCE, ipc};

/// A value in the catalog is at most 1 MiB, and the list of a large input's files is more.
const CHUNK_BYTES: usize = 512 << 10;
const MAX_CACHED: usize = 128;

/// Checks a workflow against the inputs under the data root, as a submission would.
pub fn check(workflow: &str, data: &str) -> Result<Arc<Graph>, Refusal> {
    let (definition, _) = Definition::pin(workflow, data)?;
    definition.compile().map_err(Refusal::Mistakes)
}

/// All that it takes to plan a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Definition {
    workflow: String,
    pub data: String,
    /// Without their files, which go only to the workers that read them.
    inputs: Vec<Snapshot>,
}

/// An input's files: all of them, or those of a stream's first batch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PinnedInput {
    pub path: String,
    pub files: Vec<File>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub definition: Definition,
    pub inputs: Vec<PinnedInput>,
    /// About how many rows the run works on at a time.
    pub rows: u64,
    pub demand: Demand,
    /// See [`baton_plan::footprint_bytes`].
    pub footprint_bytes: u64,
    /// The state tables and the sinks, without rows.
    pub columns: SavedVersion,
    /// Makes the digest of each submission its own.
    nonce: u64,
}

impl Definition {
    fn pin(workflow: &str, data: &str) -> Result<(Self, Vec<PinnedInput>), Refusal> {
        let parsed = Workflow::parse(workflow).map_err(Refusal::Mistakes)?;
        let pin = |input: &InputPath| match baton_connectors::pin(data, &input.path) {
            // That is no mistake, and the client should try again.
            Err(outage @ InputError::Io { transient: true, .. }) => Err(Refusal::Unavailable(outage.to_string())),
            pin => Ok(pin),
        };
        let pins: Vec<_> = parsed.inputs().iter().map(pin).collect::<Result<_, _>>()?;
        let mistake = |(input, pin): (&InputPath, &Result<Snapshot, InputError>)| {
            let cause = format!("input `{}`: {}", input.name, pin.as_ref().err()?);
            let hint = format!("give a Parquet or CSV file, or a folder of them, relative to the data root {data}");
            Some(Mistake { line: input.line, column: input.column, cause, hint })
        };
        let mut mistakes: Vec<_> = parsed.inputs().iter().zip(&pins).filter_map(mistake).collect();
        if !mistakes.is_empty() {
            let known: Vec<_> = pins.iter().map(|pin| pin.as_ref().ok().map(facts)).collect();
            mistakes.extend(parsed.mistakes(&Vec::from_iter(known.iter().map(Option::as_ref))));
            return Err(Refusal::Mistakes(mistakes));
        }
        let mut inputs: Vec<Snapshot> = pins.into_iter().flatten().collect();
        let take_files = |(input, snapshot): (&InputPath, &mut Snapshot)| PinnedInput {
            path: input.path.clone(),
            files: std::mem::take(&mut snapshot.files),
        };
        let pinned = parsed.inputs().iter().zip(&mut inputs).map(take_files).collect();
        Ok((Self { workflow: workflow.into(), data: data.into(), inputs }, pinned))
    }

    pub fn compile(&self) -> Result<Arc<Graph>, Vec<Mistake>> {
        Workflow::parse(&self.workflow)?.compile(&Vec::from_iter(self.inputs.iter().map(facts))).map(Arc::new)
    }
}

fn facts(input: &Snapshot) -> InputFacts {
    InputFacts {
        schema: input.schema(),
        rows: input.rows,
        variety: input.variety.clone(),
        fingerprint: input.fingerprint,
    }
}

impl Submission {
    /// Pins the inputs and checks the workflow. This reads files.
    pub fn new(request: &Submit, tuning: &Tuning, nonce: u64) -> Result<(Self, Arc<Graph>), Refusal> {
        let (definition, inputs) = Definition::pin(&request.workflow, &request.data)?;
        let graph = definition.compile().map_err(Refusal::Mistakes)?;
        let empty = |name: &str, schema: &SchemaRef| NamedTable {
            name: name.into(),
            arrow: ipc::encode(schema, &[]).expect("every type of a plan has an IPC form"),
        };
        let columns = SavedVersion {
            version: 0,
            state: graph.state.iter().map(|table| empty(&table.name, &table.schema)).collect(),
            sinks: graph.sinks.iter().map(|sink| empty(&sink.name, &sink.schema)).collect(),
        };
        // A stream's rows are decoded anew in each iteration, which is far more work than a pass over prepared ones.
        let rows = graph.inputs.iter().map(|input| input.rows * if input.is_stream { 8 } else { 1 }).sum();
        let demand = admission::demand(request, &graph, rows, tuning);
        let footprint_bytes = baton_plan::footprint_bytes(&graph);
        Ok((Self { definition, inputs, rows, demand, footprint_bytes, columns, nonce }, graph))
    }
}

/// The submissions in the catalog, and those that this worker has used lately.
pub(crate) struct Submissions {
    catalog: Arc<dyn Catalog>,
    store: Store,
    cache: Mutex<VecDeque<(Digest, Arc<Submission>)>>,
}

impl Submissions {
    pub fn new(catalog: Arc<dyn Catalog>, store: Store) -> Self {
        Self { catalog, store, cache: Mutex::default() }
    }

    /// Writes a submission, which is given with its encoded form, for the record that is about to name it. The spare
    /// copy comes before the record, as the record's witnesses may bring it back to a catalog that has lost the rest.
    pub async fn save(&self, record: &RunRecord, submission: Submission, bytes: &Bytes) -> Result<(), String> {
        let digest = record.facts.submission;
        let spare = self.store.put_somewhere(&record.run, record.submission_file(), bytes.clone(), WITNESS_PATIENCE);
        let (written, spare) = join(self.write(digest, bytes), spare).await;
        written.map_err(|error| error.to_string())?;
        if spare.is_err() {
            let _ = self.remove(digest).await;
            return Err("no worker in reach can write the submission to its disk".into());
        }
        self.remember(digest, submission);
        Ok(())
    }

    pub async fn load(&self, record: &RunRecord) -> Result<Arc<Submission>, String> {
        let digest = record.facts.submission;
        if let Some((_, submission)) = self.cache.lock().iter().find(|(cached, _)| *cached == digest) {
            return Ok(submission.clone());
        }
        let bytes = match self.read(digest).await.map_err(|error| error.to_string())? {
            Some(bytes) => Some(bytes),
            None => self.store.get(&record.run, record.submission_file()).await,
        };
        let bytes = bytes.ok_or("the catalog has lost the submission, and no worker in reach has a copy")?;
        let submission = codec::decode(&bytes).map_err(|_| "it was submitted to another release of Baton")?;
        Ok(self.remember(digest, submission))
    }

    /// Its encoded form, if the catalog has all of it.
    pub async fn read(&self, digest: Digest) -> Result<Option<Bytes>, Unavailable> {
        let chunks = self.catalog.list(&prefix(digest)).await?;
        let bytes = Bytes::from(Vec::from_iter(chunks.iter().map(|chunk| &chunk.value[..])).concat());
        Ok(Some(bytes).filter(|bytes| Digest::of(bytes) == digest))
    }

    /// Puts the spare copy into the catalog, if that has lost the submission.
    pub async fn restore(&self, record: &RunRecord) -> Result<(), Unavailable> {
        let digest = record.facts.submission;
        if self.catalog.get(&chunk_key(digest, 0)).await?.is_none()
            && let Some(spare) = self.store.get(&record.run, record.submission_file()).await
        {
            self.write(digest, &spare).await?;
        }
        Ok(())
    }

    pub async fn remove(&self, digest: Digest) -> Result<(), Unavailable> {
        for chunk in self.catalog.list(&prefix(digest)).await? {
            self.catalog.remove(&chunk.key).await?;
        }
        Ok(())
    }

    async fn write(&self, digest: Digest, bytes: &Bytes) -> Result<(), Unavailable> {
        let write =
            async |(number, chunk)| self.catalog.swap(&chunk_key(digest, number), None, bytes.slice_ref(chunk)).await;
        try_join_all(bytes.chunks(CHUNK_BYTES).enumerate().map(write).collect::<Vec<_>>()).await.map(drop)
    }

    fn remember(&self, digest: Digest, submission: Submission) -> Arc<Submission> {
        let submission = Arc::new(submission);
        let mut cache = self.cache.lock();
        cache.truncate(MAX_CACHED - 1);
        cache.push_front((digest, submission.clone()));
        submission
    }
}

fn chunk_key(digest: Digest, number: usize) -> String {
    format!("{}{number:06}", prefix(digest))
}

fn prefix(digest: Digest) -> String {
    format!("submissions/{digest}/")
}
