//! One saved version of a sink or a state table, as CSV.

use axum::{
    Extension,
    extract::{Path, Query, rejection::QueryRejection},
    http::header,
    response::{IntoResponse, Response},
};
use baton_frontend::{Worker, decode_sink_rows, decode_table, schema_of};
use baton_protocol::{Version, checkpoint::SinkBatch, view::Refusal};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::unreadable;
use crate::{
    answer::Answer,
    csv,
    render::{GATHERED_BYTES, View, compute},
    routes::ReadQuery,
};

/// An answer is held in memory until it has been read.
const MAX_SHEET_BYTES: usize = 16 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SheetQuery {
    /// Left out, the first sink.
    table: Option<String>,
    /// Left out, the newest that is saved.
    version: Option<Version>,
}

pub(super) async fn sheet(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    query: Result<Query<SheetQuery>, QueryRejection>,
) -> Answer<Response> {
    let SheetQuery { table, version } = query?.0;
    let is_sink = table.as_ref().is_none_or(|table| table.starts_with("sinks/"));
    worker.reserve(&id, GATHERED_BYTES).await?;
    let page = ReadQuery { from: version, sinks: is_sink, wait_ms: 0 }.read(&worker, &id).await?;
    let table = table.or_else(|| page.columns.sinks.first().map(|sink| format!("sinks/{}", sink.name)));
    let table = table.ok_or_else(|| Refusal::NotFound(format!("run {id} has no sink")))?;
    let (position, columns) = page.columns.find(&table)?;
    let Some(saved) = page.versions.first() else {
        return Err(Refusal::NotFound(format!("run {id} has not saved version {}", version.unwrap_or(1))).into());
    };
    let mut sheet = Sheet { version: saved.version, columns: columns.arrow.clone(), is_sink, batches: Vec::new() };
    if !is_sink {
        sheet.batches.push(saved.state[position].arrow.clone());
    } else if saved.sinks[position].iter().map(SinkBatch::stored_bytes).sum::<u64>() > MAX_SHEET_BYTES as u64 {
        return Err(too_large().into());
    } else {
        for batch in &saved.sinks[position] {
            sheet.batches.push(worker.sink_rows(&id, &page.status.uid, position, batch).await?);
        }
    }
    let headers = [(header::CONTENT_TYPE, "text/csv; charset=utf-8"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
    Ok((headers, compute(&worker, View::Sheet(sheet)).await?).into_response())
}

/// The rows, as they were saved.
#[derive(Serialize, Deserialize)]
pub struct Sheet {
    version: Version,
    columns: Bytes,
    is_sink: bool,
    batches: Vec<Bytes>,
}

impl Sheet {
    pub fn write(self) -> Result<String, Refusal> {
        let schema = schema_of(&self.columns).map_err(unreadable)?;
        let mut text = csv::header(&schema) + "\n";
        for rows in self.batches {
            let rows = if self.is_sink { decode_sink_rows(&schema, rows) } else { decode_table(&rows) };
            for record in csv::records(self.version, &rows.map_err(unreadable)?).map_err(unreadable)? {
                text.extend([&record, "\n"]);
                if text.len() > MAX_SHEET_BYTES {
                    return Err(too_large());
                }
            }
        }
        Ok(text)
    }
}

fn too_large() -> Refusal {
    Refusal::Invalid(format!("this table is over {} MiB; `baton table --format csv` writes it", MAX_SHEET_BYTES >> 20))
}
