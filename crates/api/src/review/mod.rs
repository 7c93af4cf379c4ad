//! The requests of a reviewer: a run's tables, a stretch of a sink, and why a row is in it.
//!
//! They get rows only from [`Worker::read`], so they show nothing that is not saved.

mod in_force;
mod key;
mod rows;

use arrow::error::ArrowError;
use axum::{
    Json, Router,
    extract::{Path, Query, State, rejection::QueryRejection},
    routing::get,
};
use baton_protocol::{
    Version,
    review::{Appearance, Released, Tables, Why},
    view::{NamedTable, Page, Refusal, SavedVersion},
};
use baton_worker::{Worker, decode_table};
use serde::Deserialize;

use self::{in_force::in_force, key::Key};
use crate::{answer::Answer, routes::ReadQuery};

/// No table in an answer has more rows.
const MAX_ROWS: usize = 1000;
/// An answer to `why` takes no further version once it is this large.
const MAX_WHY_BYTES: usize = 2 << 20;

pub fn routes() -> Router<Worker> {
    Router::new()
        .route("/v1/runs/{id}/tables", get(tables))
        .route("/v1/runs/{id}/sinks/{sink}", get(released))
        .route("/v1/runs/{id}/sinks/{sink}/why", get(why))
}

async fn tables(State(worker): State<Worker>, Path(id): Path<String>) -> Answer<Json<Tables>> {
    Ok(Json(worker.tables(&id).await?))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Stretch {
    /// Left out, the newest that is saved.
    version: Option<Version>,
    offset: usize,
    limit: Option<usize>,
}

async fn released(
    State(worker): State<Worker>,
    Path((id, sink)): Path<(String, String)>,
    query: Result<Query<Stretch>, QueryRejection>,
) -> Answer<Json<Released>> {
    let Stretch { version, offset, limit } = query?.0;
    let (mut page, sink) = read(&worker, &id, &sink, version).await?;
    let Some(saved) = page.versions.drain(..).next() else {
        return Err(Refusal::NotFound(format!("run {id} has not saved version {}", version.unwrap_or(1))).into());
    };
    let table = aside(move || {
        let all = decode_table(&saved.sinks[sink].arrow)?;
        let table = rows::stretch(&all, offset, limit.unwrap_or(MAX_ROWS).min(MAX_ROWS))?;
        Ok(Released { version: saved.version, table })
    });
    Ok(Json(table.await?))
}

/// The query is `from`, and one `key` or more.
async fn why(
    State(worker): State<Worker>,
    Path((id, sink)): Path<(String, String)>,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
) -> Answer<Json<Why>> {
    let (mut from, mut terms) = (1, Vec::new());
    for (name, value) in query?.0 {
        match name.as_str() {
            "key" => terms.push(value),
            "from" => from = value.parse().map_err(|_| Refusal::Invalid(format!("`{value}` is not a version")))?,
            _ => return Err(Refusal::Invalid(format!("unknown field `{name}`, expected `key` or `from`")).into()),
        }
    }
    let (page, sink) = read(&worker, &id, &sink, Some(from)).await?;
    let tables = worker.tables(&id).await?;
    let columns = decode_table(&page.columns.sinks[sink].arrow).map_err(unreadable)?.schema();
    let outline = tables.sinks.get(sink).filter(|outline| outline.name == page.columns.sinks[sink].name);
    let outline = outline.ok_or_else(|| Refusal::Unavailable(format!("run {id} has just been replaced")))?;
    let key = Key::parse(&terms, &columns, &outline.key).map_err(Refusal::Invalid)?;
    let search = aside(move || {
        let mut why = Why { status: page.status, key: key.terms(), appearances: Vec::new(), next: from };
        let mut bytes = 0;
        for saved in &page.versions {
            why.next = saved.version + 1;
            let Some(appearance) = appearance(&tables, sink, &key, saved)? else { continue };
            let state_bytes: usize = appearance.in_force.iter().map(|state| state.table.rows.get().len()).sum();
            bytes += appearance.found.rows.get().len() + state_bytes;
            why.appearances.push(appearance);
            if bytes >= MAX_WHY_BYTES {
                break;
            }
        }
        Ok(why)
    });
    Ok(Json(search.await?))
}

fn appearance(tables: &Tables, sink: usize, key: &Key, saved: &SavedVersion) -> Result<Option<Appearance>, ArrowError> {
    let found = key.find(&saved.sinks[sink].arrow)?;
    if found.num_rows() == 0 {
        return Ok(None);
    }
    let of_table =
        |(table, state): (_, &NamedTable)| in_force(table, &decode_table(&state.arrow)?, &tables.sinks[sink], &found);
    let in_force = tables.state.iter().zip(&saved.state).map(of_table).collect::<Result<_, _>>()?;
    let (found, carried) = (rows::stretch(&found, 0, MAX_ROWS)?, tables.sinks[sink].carried.clone());
    Ok(Some(Appearance { version: saved.version, found, in_force, carried }))
}

/// Saved versions, and the position of the sink in each.
async fn read(worker: &Worker, id: &str, sink: &str, from: Option<Version>) -> Result<(Page, usize), Refusal> {
    let page = ReadQuery { from, sinks: true, wait_ms: 0 }.read(worker, id).await?;
    let names: Vec<_> = page.columns.sinks.iter().map(|table| table.name.as_str()).collect();
    let unknown = || Refusal::NotFound(format!("run {id} has no sink `{sink}`; it has: {}", names.join(", ")));
    let position = names.iter().position(|name| *name == sink).ok_or_else(unknown)?;
    Ok((page, position))
}

/// Going through megabytes of rows would hold up the threads that answer the other workers.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T, ArrowError> + Send + 'static) -> Result<T, Refusal> {
    tokio::task::spawn_blocking(work).await.expect("going through saved rows does not panic").map_err(unreadable)
}

fn unreadable(error: ArrowError) -> Refusal {
    Refusal::Invalid(format!("these rows cannot be shown: {error}"))
}
