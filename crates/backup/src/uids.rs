//! A run's uid, which tells it from a deleted run that had the same id.

use anyhow::{Context, Result};
use baton_client::{Client, Error};
use baton_protocol::view::Refusal;
use serde_json::Value;

/// That in a [`RunRecord`](baton_protocol::record::RunRecord), whose other fields may be those of a later release.
pub(crate) fn of_record(record: &Value) -> Result<String> {
    Ok(record["facts"]["submission"].as_str().context("a run's record has no uid")?.into())
}

/// That of the cluster's run with this id, if it has one.
pub(crate) async fn in_cluster(client: &Client, id: &str) -> Result<Option<String>, Error> {
    match client.status(id).await {
        Err(Error::Refused(Refusal::NotFound(_))) => Ok(None),
        status => status.map(|status| Some(status.uid)),
    }
}
