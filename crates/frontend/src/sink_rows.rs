//! Gives the rows of large sinks, one batch at a time. A page only says where those are.
//!
//! A batch is asked for by its place in the output, and its file is only a hint. If saved versions have been computed
//! again meanwhile, perhaps by other workers, the same rows are in other files, cut at other places. A reader that is in
//! the middle of a version still gets exactly the rows that it asks for.

use baton_columns::Batch;
use baton_protocol::{
    Version,
    checkpoint::{FileName, Head, Place, SinkBatch, VersionOutput},
    origin::{Kind, Origin},
    record::RunRecord,
    view::Refusal,
};
use baton_store::{Missing, Store};
use bytes::Bytes;
use tokio::time::Instant;

use crate::{Worker, pages::PAGE_BYTES, unavailable};

/// A request for more is refused, since it would have to be put together in memory. No page lists so large a batch.
const MOST_OVERLAPPED_BYTES: u64 = 64 << 20;

impl Worker {
    /// The wire form of a batch that a page has listed, for the sink at this position of the run with this id and uid.
    pub async fn sink_rows(&self, id: &str, uid: &str, sink: usize, batch: &SinkBatch) -> Result<Bytes, Refusal> {
        let file = match &batch.place {
            Place::Inline(rows) => return Ok(rows.clone()),
            Place::Stored(file, _) => *file,
        };
        let (parts, search_began) = (&self.parts, Instant::now());
        loop {
            let entry = parts.registry.get(id).await.map_err(unavailable)?;
            let record = self.existing(&entry, id).await?;
            if record.status().uid != uid {
                return Err(Refusal::NotFound(format!("run {id} was deleted, and another has its id")));
            }
            if file.version > parts.registry.visible(record).await.map_err(unavailable)?.version {
                return Err(Refusal::Unavailable(format!("version {} of run {id} is not released", file.version)));
            }
            self.reserve(id, PAGE_BYTES).await?;
            if let Some(rows) = self.own_copy(record, file).await {
                return Ok(rows);
            }
            // The caller's name for the file is not searched for: a search that fails has the versions computed again.
            let found = match overlapping(&parts.store, record, file.version, sink, batch).await {
                Ok(Some(found)) => load(&parts.store, record, found).await,
                Ok(None) => {
                    let loss = record.status().loss_of(file.version);
                    return Err(Refusal::Invalid(
                        loss.unwrap_or_else(|| format!("run {id} has no such batch of rows")),
                    ));
                }
                Err(missing) => Err(missing),
            };
            match found {
                Ok(found) => return self.cut_out(found, batch).await,
                Err(Missing { file, .. }) => self.note_miss(&record.run, file, search_began).await?,
            }
        }
    }

    async fn own_copy(&self, record: &RunRecord, file: FileName) -> Option<Bytes> {
        Origin::of(file.group).filter(|origin| origin.kind == Kind::Sink)?;
        self.parts.local_store.get(&record.run, &file).await
    }

    /// The `wanted` rows, out of batches that have all of them.
    async fn cut_out(&self, found: Vec<(SinkBatch, Bytes)>, wanted: &SinkBatch) -> Result<Bytes, Refusal> {
        if let [(only, rows)] = &found[..]
            && only.rows == wanted.rows
        {
            return Ok(rows.clone());
        }
        let (skipped, rows) = ((wanted.offset - found[0].0.offset) as usize, wanted.rows as usize);
        let cut = move || {
            let batches = found.into_iter().map(|(_, rows)| Batch::decode(rows)).collect::<Result<Vec<_>, _>>();
            Some(Batch::concat(&batches.ok()?).slice(skipped, rows).encode())
        };
        let rows = self.compute(|| baton_sandbox::catch_panic(cut).ok().flatten()).await?;
        rows.ok_or_else(|| Refusal::Invalid("the saved rows cannot be read".into()))
    }
}

/// The saved batches that have the `wanted` rows, unless the sink lacks some of those or they are far too many.
async fn overlapping(
    store: &Store,
    record: &RunRecord,
    version: Version,
    sink: usize,
    wanted: &SinkBatch,
) -> Result<Option<Vec<SinkBatch>>, Missing> {
    let Some(saved) = record.saved else { return Ok(None) };
    let head: Head = store.load(&record.run, &[saved.head]).await?;
    let Some(segment) = head.segment_of(version) else { return Ok(None) };
    let outputs: Vec<VersionOutput> = store.load(&record.run, &segment.files).await?;
    let mut batches = outputs[(version - segment.first) as usize].sinks.get(sink).cloned().unwrap_or_default();
    let end = wanted.offset.saturating_add(wanted.rows);
    batches.retain(|batch| batch.offset < end && wanted.offset < batch.offset + batch.rows);
    let has_all = wanted.rows > 0 && batches.last().is_some_and(|last| end <= last.offset + last.rows);
    let fits = batches.iter().skip(1).rev().skip(1).map(SinkBatch::stored_bytes).sum::<u64>() <= MOST_OVERLAPPED_BYTES;
    Ok((has_all && fits).then_some(batches))
}

async fn load(store: &Store, record: &RunRecord, batches: Vec<SinkBatch>) -> Result<Vec<(SinkBatch, Bytes)>, Missing> {
    let mut loaded = Vec::new();
    for batch in batches {
        let rows = match &batch.place {
            Place::Inline(rows) => rows.clone(),
            Place::Stored(file, _) => store.get(&record.run, *file).await?,
        };
        loaded.push((batch, rows));
    }
    Ok(loaded)
}
