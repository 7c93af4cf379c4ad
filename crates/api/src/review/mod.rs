//! The requests of a reviewer: a run's tables, a range of a sink's rows, and why a row is in it.
//!
//! They get rows only from [`Worker::read`] and [`Worker::sink_rows`], so they show nothing that is not saved.

mod equality;
mod in_force;
mod key;
mod literal;
mod rows;
mod sheet;
mod why;

use arrow::error::ArrowError;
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
    view::{Page, Refusal},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    sheet::Sheet,
    why::{Filter, Search},
};
use self::{sheet::sheet, why::why};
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
}

async fn released(
    Extension(worker): Extension<Worker>,
    Path((id, sink)): Path<(String, String)>,
    query: Result<Query<RangeQuery>, QueryRejection>,
) -> Answer<Response> {
    let RangeQuery { version, offset, limit } = query?.0;
    let (mut page, sink) = read(&worker, &id, &sink, version).await?;
    let Some(saved) = page.versions.drain(..).next() else {
        return Err(Refusal::NotFound(format!("run {id} has not saved version {}", version.unwrap_or(1))).into());
    };
    let (batches, limit) = (&saved.sinks[sink], limit.unwrap_or(MAX_ROWS).min(MAX_ROWS));
    let total = batches.iter().map(|batch| batch.rows as usize).sum::<usize>();
    let offset = offset.min(total);
    let is_shown = |it: &&SinkBatch| (it.offset as usize) < offset + limit && offset < (it.offset + it.rows) as usize;
    let skipped = batches.iter().find(is_shown).map_or(0, |first| offset - first.offset as usize);
    let mut shown = Vec::new();
    for batch in batches.iter().filter(is_shown) {
        shown.push(worker.sink_rows(&id, &page.status.uid, sink, batch).await?);
        if shown.iter().map(Bytes::len).sum::<usize>() >= MAX_EXCERPT_BYTES {
            break;
        }
    }
    let (version, columns) = (saved.version, page.columns.sinks[sink].arrow.clone());
    Ok(render(&worker, View::Released(Excerpt { version, columns, batches: shown, skipped, limit, total })).await?)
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
        let stretch = || {
            let schema = schema_of(&self.columns)?;
            let batches = self.batches.into_iter().map(|rows| decode_sink_rows(&schema, rows));
            rows::stretch(&rows::excerpt(&schema, batches, self.skipped, self.limit)?, 0, self.limit)
        };
        Ok(Released { version: self.version, table: Rows { total: self.total, ..stretch().map_err(unreadable)? } })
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

fn unreadable(error: ArrowError) -> Refusal {
    Refusal::Invalid(format!("these rows cannot be shown: {error}"))
}
