//! The step at which a row dropped out on its way to a sink. Each table that its key passes through is asked for it.

use arrow::{array::RecordBatch, error::ArrowError};
use axum::{
    Extension,
    extract::{Path, Query, rejection::QueryRejection},
    response::Response,
};
use baton_frontend::{KeyPath, Question, Worker, decode_table, schema_of};
use baton_protocol::{
    review::{Rows, StateTable, WhyNot},
    view::{NamedTable, Refusal},
};
use serde::{Deserialize, Serialize};

use super::{
    Excerpt, MAX_ROWS, Pairs, excerpt,
    in_force::in_force,
    key::Key,
    preview::{identifier, select},
    read, rows, the_version, unreadable,
};
use crate::{
    answer::Answer,
    guard::Caller,
    render::{View, render},
    routes::ReadQuery,
};

pub(super) async fn why_not(
    Extension(worker): Extension<Worker>,
    Extension(caller): Extension<Caller>,
    Path((id, name)): Path<(String, String)>,
    query: Result<Query<Pairs>, QueryRejection>,
) -> Answer<Response> {
    let query = query?.0.only(&["key", "version", "refresh"])?;
    let ((page, sink), tables) = (read(&worker, &id, &name, Some(u64::MAX)).await?, worker.tables(&id).await?);
    let columns = schema_of(&page.columns.sinks[sink].arrow).map_err(unreadable)?;
    let unnamed = tables.sinks.get(sink).map_or("", |outline| &outline.key);
    let key = Key::parse(&query.all("key"), &columns, unnamed).map_err(Refusal::Invalid)?;
    let version = query.number("version")?;
    let ask = async |is_careful| {
        let path = worker.key_path((&id, &page.status.uid), sink, key.positions(), is_careful).await?;
        let queries = Vec::from_iter(path.iter().map(|table| {
            let columns = Vec::from_iter(table.columns.iter().map(|column| identifier(column))).join(", ");
            let equal = |((column, casts), value): (&(String, Vec<String>), String)| {
                let cast = casts.iter().fold(identifier(column), |inner, to| format!("TRY_CAST({inner} AS {to})"));
                format!("{cast} = {value}")
            };
            let conditions = Vec::from_iter(table.key.iter().zip(key.constants()).map(equal));
            select(&columns, &table.name, &conditions, Some(MAX_ROWS as u64))
        }));
        let (refresh, asker, uid) =
            (query.all("refresh"), caller.name().map(str::to_owned), Some(page.status.uid.clone()));
        worker.ask(&id, Question { version, queries, refresh, asker, uid }).await.map(|scratch| (path, scratch))
    };
    let (path, scratch) = match ask(false).await {
        // A value of the row may be an error that the run never met, as a guard dropped the row.
        Err(Refusal::Invalid(_)) => ask(true).await?,
        answer => answer?,
    };

    let newest = page.status.saved_version;
    let page = ReadQuery { from: None, sinks: true, wait_ms: 0 }.read(&worker, &scratch).await?;
    let saved = the_version(&page, None)?;
    let has_row = Vec::from_iter(saved.sinks.iter().map(|batches| batches.iter().any(|batch| batch.rows > 0)));
    if has_row.last() == Some(&true) {
        let version = saved.version;
        let finding = if !query.all("refresh").is_empty() {
            format!("with the refreshed inputs, {name} would have that row in version {version}")
        } else if version > newest {
            format!("{name} would have that row in version {version}, which the run had not saved")
        } else {
            format!("{name} has that row in version {version}; `why` says why")
        };
        return Err(Refusal::Invalid(finding).into());
    }
    // Of a row that has taken several ways, the one that has come furthest.
    let drops =
        |step: usize| Some((step, path[step].sources.iter().position(|it| has_row[it.position] && !has_row[step])?));
    let (step, source) = (0..path.len()).rev().find_map(drops).unzip();
    let step = step.unwrap_or_else(|| {
        // The key may be missing from a branch of a union that cannot be followed.
        path.iter().rposition(|table| table.makes_key && !table.sources.is_empty()).unwrap_or(0)
    });
    let shown = source.map_or(step, |source| path[step].sources[source].position);
    let rows = excerpt(&worker, (&page, None), shown, 0, MAX_ROWS).await?;
    let state = tables.state.into_iter().zip(saved.state.clone()).collect();
    Ok(render(&worker, View::WhyNot(DroppedRow { key: key.terms(), path, has_row, step, source, rows, state }.into()))
        .await?)
}

/// What the answer is made from.
#[derive(Serialize, Deserialize)]
pub struct DroppedRow {
    key: Vec<(String, String)>,
    path: KeyPath,
    has_row: Vec<bool>,
    /// The position in the path of the table that has dropped the row, and which of its sources has it.
    step: usize,
    source: Option<usize>,
    rows: Excerpt,
    state: Vec<(StateTable, NamedTable)>,
}

impl DroppedRow {
    pub fn show(self) -> Result<WhyNot, ArrowError> {
        let (version, found): (_, RecordBatch) = (self.rows.version, self.rows.decode()?);
        let step = &self.path[self.step];
        let source = self.source.map(|source| &step.sources[source]);
        let mut met = Vec::new();
        for ((table, state), links) in self.state.iter().zip(source.map_or(&[][..], |source| &source.links)) {
            let rules_hit = source.map_or(&[][..], |source| &source.rules_hit);
            if let Some(links) = links {
                met.push(in_force(table, &decode_table(&state.arrow)?, links, rules_hit, &found)?);
            }
        }
        let found: Rows = rows::stretch(&found, 0, MAX_ROWS)?;
        Ok(WhyNot {
            version,
            key: self.key,
            step: step.name.clone(),
            from: source.map(|source| self.path[source.position].name.clone()),
            found,
            in_force: met,
            carried: step.carried.clone(),
            path: self.path.iter().map(|table| table.name.clone()).zip(self.has_row).collect(),
        })
    }
}
