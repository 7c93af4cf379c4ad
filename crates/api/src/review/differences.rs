//! How a sink differs between saved versions of two runs.

use axum::{
    Extension,
    extract::{Path, Query, rejection::QueryRejection},
    response::Response,
};
use baton_frontend::Worker;
use baton_protocol::view::Refusal;
use serde::{Deserialize, Serialize};

use super::{Pairs, whole::WholeTable};
use crate::{
    answer::Answer,
    diff::{Difference, diff},
    render::{View, render},
};

/// The query is one `key` or more, and each run's version, unless that is its newest.
pub(super) async fn differences(
    Extension(worker): Extension<Worker>,
    Path((id, sink, other)): Path<(String, String, String)>,
    query: Result<Query<Pairs>, QueryRejection>,
) -> Answer<Response> {
    let query = query?.0.only(&["key", "version", "other_version"])?;
    let (key, table) = (query.all("key"), Some(format!("sinks/{sink}")));
    let advice = "`baton diff` compares it";
    let before = WholeTable::read(&worker, &id, table.clone(), query.number("version")?, advice).await?;
    let after = WholeTable::read(&worker, &other, table, query.number("other_version")?, advice).await?;
    Ok(render(&worker, View::Differences(Comparison { runs: [(id, before), (other, after)], key })).await?)
}

/// What the answer is made from.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    runs: [(String, WholeTable); 2],
    key: Vec<String>,
}

impl Comparison {
    pub fn run(self) -> Result<Vec<Difference>, Refusal> {
        let [(first, before), (second, after)] = self.runs.map(|(id, table)| (format!("run {id}"), table.decode()));
        diff([(&first, &before?), (&second, &after?)], &self.key).map_err(Refusal::Invalid)
    }
}
