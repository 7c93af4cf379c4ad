//! The requests of a reviewer: a run's tables, a range of a sink's rows, and why a row is in it.
//!
//! They get rows only from [`Worker::read`], so they show nothing that is not saved.

mod in_force;
mod key;
mod rows;

use arrow::error::ArrowError;
use axum::{
    Extension, Json, Router,
    extract::{Path, Query, rejection::QueryRejection},
    response::Response,
    routing::get,
};
use baton_frontend::{Worker, decode_table};
use baton_protocol::{
    Version,
    review::{Appearance, Released, Tables, Why},
    view::{NamedTable, Page, Refusal, SavedVersion},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::{in_force::in_force, key::Key};
use crate::{
    answer::Answer,
    render::{View, render},
    routes::ReadQuery,
};

/// No table in an answer has more rows.
const MAX_ROWS: usize = 1000;
/// An answer to `why` takes no further version once it is this large.
const MAX_WHY_BYTES: usize = 2 << 20;

pub fn routes() -> Router {
    Router::new()
        .route("/v1/runs/{id}/tables", get(tables))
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
    let (version, arrow) = (saved.version, saved.sinks[sink].arrow.clone());
    let limit = limit.unwrap_or(MAX_ROWS).min(MAX_ROWS);
    Ok(render(View::Released(Excerpt { version, arrow, offset, limit })).await?)
}

/// Some of the rows that one version gives one sink.
#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    version: Version,
    arrow: Bytes,
    offset: usize,
    limit: usize,
}

impl Excerpt {
    pub fn show(self) -> Result<Released, Refusal> {
        let table = decode_table(&self.arrow).and_then(|all| rows::stretch(&all, self.offset, self.limit));
        Ok(Released { version: self.version, table: table.map_err(unreadable)? })
    }
}

/// The query is `from`, and one `key` or more.
async fn why(
    Extension(worker): Extension<Worker>,
    Path((id, sink)): Path<(String, String)>,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
) -> Answer<Response> {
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
    Ok(render(View::Why(Search { id, page, tables, sink, terms, from }.into())).await?)
}

/// A search for a key in some versions of a sink.
#[derive(Serialize, Deserialize)]
pub struct Search {
    id: String,
    page: Page,
    tables: Tables,
    sink: usize,
    terms: Vec<String>,
    from: Version,
}

impl Search {
    pub fn run(self) -> Result<Why, Refusal> {
        let Self { id, page, tables, sink, terms, from } = self;
        let columns = decode_table(&page.columns.sinks[sink].arrow).map_err(unreadable)?.schema();
        let outline = tables.sinks.get(sink).filter(|outline| outline.name == page.columns.sinks[sink].name);
        let outline = outline.ok_or_else(|| Refusal::Unavailable(format!("run {id} has just been replaced")))?;
        let key = Key::parse(&terms, &columns, &outline.key).map_err(Refusal::Invalid)?;
        let mut why = Why { status: page.status, key: key.terms(), appearances: Vec::new(), next: from };
        let mut bytes = 0;
        for saved in &page.versions {
            why.next = saved.version + 1;
            let Some(appearance) = appearance(&tables, sink, &key, saved).map_err(unreadable)? else { continue };
            let state_bytes: usize = appearance.in_force.iter().map(|state| state.table.rows.get().len()).sum();
            bytes += appearance.found.rows.get().len() + state_bytes;
            why.appearances.push(appearance);
            if bytes >= MAX_WHY_BYTES {
                break;
            }
        }
        Ok(why)
    }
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

fn unreadable(error: ArrowError) -> Refusal {
    Refusal::Invalid(format!("these rows cannot be shown: {error}"))
}
