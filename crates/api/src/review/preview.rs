//! The rows of any step in one version.

use axum::{
    Extension, Json,
    extract::{Path, Query, rejection::QueryRejection},
};
use baton_frontend::{Question, Worker};
use baton_protocol::review::{Preview, Released};

use super::{Pairs, excerpt};
use crate::{
    answer::Answer,
    guard::Caller,
    render::{GATHERED_BYTES, View, compute},
    routes::ReadQuery,
};

pub(super) async fn preview(
    Extension(worker): Extension<Worker>,
    Extension(caller): Extension<Caller>,
    Path((id, step)): Path<(String, String)>,
    query: Result<Query<Pairs>, QueryRejection>,
) -> Answer<Json<Preview>> {
    let query = query?.0.only(&["version", "where", "limit", "refresh", "uid"])?;
    let question = Question {
        version: query.number("version")?,
        queries: vec![select("*", &step, &query.all("where"), query.number("limit")?)],
        refresh: query.all("refresh"),
        asker: caller.name().map(str::to_owned),
        uid: query.all("uid").pop(),
    };
    let scratch = worker.ask(&id, question).await?;
    worker.reserve(&id, GATHERED_BYTES).await?;
    let page = ReadQuery { from: None, sinks: true, wait_ms: 0 }.read(&worker, &scratch).await?;
    let shown = compute(&worker, View::Released(excerpt(&worker, (&page, None), 0, 0, super::MAX_ROWS).await?)).await?;
    let Released { version, table } = serde_json::from_slice(&shown).expect("this same program has written it");
    Ok(Json(Preview { version, table, scratch }))
}

/// The `conditions` are the asker's own SQL, which can read no more than the run's tables.
pub(super) fn select(columns: &str, table: &str, conditions: &[String], limit: Option<u64>) -> String {
    // The line break ends any comment.
    let conditions = String::from_iter(conditions.iter().map(|condition| format!(" AND ({condition}\n)")));
    let limit = limit.map(|limit| format!(" ORDER BY 1 LIMIT {limit}")).unwrap_or_default();
    format!("SELECT {columns} FROM {} WHERE true{conditions}{limit}", identifier(table))
}

pub(super) fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
