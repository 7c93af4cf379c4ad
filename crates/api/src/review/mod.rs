//! The requests of a reviewer: a run's tables, the rows of a sink or a step, why a row is there or is not, and
//! how two runs differ.
//!
//! They get rows only from [`Worker::read`] and [`Worker::sink_rows`], so they show nothing that is not saved.

mod differences;
mod equality;
mod filter;
mod in_force;
mod key;
mod pairs;
mod preview;
mod rows;
mod sheet;
mod whole;
mod why;
mod why_not;

use arrow::{array::RecordBatch, error::ArrowError};
use axum::{
    Extension, Json, Router,
    extract::{Path, Query, rejection::QueryRejection},
    response::Response,
    routing::get,
};
use baton_frontend::{Worker, decode_sink_rows, schema_of};
use baton_protocol::{
    Version,
    checkpoint::SinkBatch,
    review::{Released, Rows, Tables},
    view::{Page, Refusal, SavedVersion},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    differences::Comparison,
    equality::canonical,
    sheet::Sheet,
    why::{Filter, Search},
    why_not::DroppedRow,
};
use self::{
    differences::differences,
    pairs::Pairs,
    preview::preview,
    sheet::sheet,
    whole::{Arrangement, WholeTable},
    why::why,
    why_not::why_not,
};
use crate::{
    answer::Answer,
    render::{GATHERED_BYTES, View, render},
    routes::ReadQuery,
};

/// No table in an answer has more rows.
const MAX_ROWS: usize = 1000;
/// Rows that are so large that fewer fill this are shown only that far.
const MAX_EXCERPT_BYTES: usize = 32 << 20;

pub fn routes() -> Router {
    Router::new()
        .route("/v1/runs/{id}/tables", get(tables))
        .route("/v1/runs/{id}/csv", get(sheet))
        .route("/v1/runs/{id}/sinks/{sink}", get(released))
        .route("/v1/runs/{id}/sinks/{sink}/why", get(why))
        .route("/v1/runs/{id}/sinks/{sink}/why-not", get(why_not))
        .route("/v1/runs/{id}/sinks/{sink}/diff/{other}", get(differences))
        .route("/v1/runs/{id}/preview/{step}", get(preview))
}

async fn tables(Extension(worker): Extension<Worker>, Path(id): Path<String>) -> Answer<Json<Tables>> {
    Ok(Json(worker.tables(&id).await?))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct RangeQuery {
    /// Left out, the newest that is saved.
    version: Option<Version>,
    offset: usize,
    limit: Option<usize>,
    /// See [`Arrangement`].
    filter: Option<String>,
    sort: Option<String>,
    descending: bool,
}

async fn released(
    Extension(worker): Extension<Worker>,
    Path((id, sink)): Path<(String, String)>,
    query: Result<Query<RangeQuery>, QueryRejection>,
) -> Answer<Response> {
    let RangeQuery { version, offset, limit, filter, sort, descending } = query?.0;
    let (limit, arrangement) = (limit.unwrap_or(MAX_ROWS).min(MAX_ROWS), Arrangement { filter, sort, descending });
    let view = if arrangement == Arrangement::default() {
        let (page, sink) = read(&worker, &id, &sink, version).await?;
        View::Released(excerpt(&worker, (&page, version), sink, offset, limit).await?)
    } else {
        let table = WholeTable::read(&worker, &id, Some(format!("sinks/{sink}")), version, sheet::ADVICE).await?;
        View::Arranged(Sheet(table, arrangement), offset, limit)
    };
    Ok(render(&worker, view).await?)
}

/// The page's first version, if it is the one that was asked for.
fn the_version(page: &Page, asked: Option<Version>) -> Result<&SavedVersion, Refusal> {
    let lacking =
        || format!("run {} has not saved version {}", page.status.id, asked.unwrap_or(page.status.first_version()));
    let first = page.versions.first().filter(|saved| asked.is_none_or(|asked| asked == saved.version));
    let loss = || asked.and_then(|asked| page.status.loss_of(asked));
    first.ok_or_else(|| loss().map_or_else(|| Refusal::NotFound(lacking()), Refusal::Invalid))
}

/// Fetches at most `limit` rows of the sink at this position, from `offset` on. For the version, see [`the_version`].
async fn excerpt(
    worker: &Worker,
    (page, version): (&Page, Option<Version>),
    sink: usize,
    offset: usize,
    limit: usize,
) -> Result<Excerpt, Refusal> {
    let saved = the_version(page, version)?;
    let batches = &saved.sinks[sink];
    let total = batches.iter().map(|batch| batch.rows as usize).sum::<usize>();
    let offset = offset.min(total);
    let is_shown = |it: &&SinkBatch| (it.offset as usize) < offset + limit && offset < (it.offset + it.rows) as usize;
    let skipped = batches.iter().find(is_shown).map_or(0, |first| offset - first.offset as usize);
    let mut shown = Vec::new();
    for batch in batches.iter().filter(is_shown) {
        shown.push(worker.sink_rows(&page.status.id, &page.status.uid, sink, batch).await?);
        if shown.iter().map(Bytes::len).sum::<usize>() >= MAX_EXCERPT_BYTES {
            break;
        }
    }
    let (version, columns) = (saved.version, page.columns.sinks[sink].arrow.clone());
    Ok(Excerpt { version, columns, batches: shown, skipped, limit, total })
}

/// Some of the rows that one version gives one sink.
#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    version: Version,
    columns: Bytes,
    /// Those that have the rows, which begin after so many `skipped` ones.
    batches: Vec<Bytes>,
    skipped: usize,
    limit: usize,
    /// How many rows the version has.
    total: usize,
}

impl Excerpt {
    pub fn show(self) -> Result<Released, Refusal> {
        let shown = self.decode().and_then(|rows| rows::stretch(&rows, 0, self.limit)).map_err(unreadable)?;
        Ok(Released { version: self.version, table: Rows { total: self.total, ..shown } })
    }

    fn decode(&self) -> Result<RecordBatch, ArrowError> {
        let schema = schema_of(&self.columns)?;
        let batches = self.batches.iter().map(|rows| decode_sink_rows(&schema, rows.clone()));
        rows::excerpt(&schema, batches, self.skipped, self.limit)
    }
}

/// Saved versions, and the position of the sink in each.
async fn read(worker: &Worker, id: &str, sink: &str, from: Option<Version>) -> Result<(Page, usize), Refusal> {
    worker.reserve(id, GATHERED_BYTES).await?;
    let page = ReadQuery { from, sinks: true, wait_ms: 0 }.read(worker, id).await?;
    let names: Vec<_> = page.columns.sinks.iter().map(|table| table.name.as_str()).collect();
    let unknown = || Refusal::NotFound(format!("run {id} has no sink `{sink}`; it has: {}", names.join(", ")));
    let position = names.iter().position(|name| *name == sink).ok_or_else(unknown)?;
    Ok((page, position))
}

pub(crate) fn unreadable(error: ArrowError) -> Refusal {
    Refusal::Invalid(format!("these rows cannot be shown: {error}"))
}
