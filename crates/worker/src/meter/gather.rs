//! Collects the readings of a worker group, and keeps those of a run that has ended.
//!
//! The question goes down a tree, and the readings are merged on the way up: with 1,000 workers no one makes more than
//! 32 calls. The coordinator has no part in it, but that it archives the reading once the last version is saved.

use std::sync::Arc;

use baton_catalog::Unavailable;
use baton_protocol::{Epoch, checkpoint::RunKey, codec, record::RunRecord};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use serde::{Deserialize, Serialize};

use super::Reading;
use crate::{
    message::{Reply, Request},
    node::Node,
};

const BRANCHES: usize = 32;

/// Asks for the merged reading of these workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Survey {
    run: RunKey,
    epoch: Epoch,
    workers: Vec<String>,
}

/// The merged reading of those workers that have one and answer.
pub(crate) fn gather(node: &Node, survey: Survey) -> BoxFuture<'_, Option<Reading>> {
    async move {
        let (own, others): (Vec<_>, Vec<_>) = survey.workers.into_iter().partition(|name| *name == node.config.name);
        let branch = |workers: &[String]| {
            ask_branch(node, Survey { run: survey.run.clone(), epoch: survey.epoch, workers: workers.to_vec() })
        };
        let branches: Vec<_> = others.chunks(others.len().div_ceil(BRANCHES).max(1)).map(branch).collect();
        let own = own.first().and_then(|_| node.meters.read(&survey.run, survey.epoch));
        join_all(branches).await.into_iter().flatten().chain(own).reduce(Reading::merged)
    }
    .boxed()
}

/// The first worker asks the others. If it does not answer, this one does.
async fn ask_branch(node: &Node, mut survey: Survey) -> Option<Reading> {
    let member = node.fleet.known().iter().find(|member| member.name == survey.workers[0]).cloned();
    if let Some(member) = member
        && let Ok(Reply::Reading(reading)) = node.fleet.call(&member, &Request::Survey(survey.clone())).await
    {
        return reading.map(|reading| *reading);
    }
    survey.workers.remove(0);
    gather(node, survey).await
}

/// The reading of the run's newest epoch.
pub(super) async fn reading_of(node: &Node, record: &RunRecord) -> Result<Option<Reading>, Unavailable> {
    if record.phase.has_ended()
        && let Some(entry) = node.catalog.get(&key(record)).await?
    {
        return Ok(codec::decode(&entry.value).ok());
    }
    let known = node.fleet.known();
    if !record.workers.iter().all(|name| known.iter().any(|member| member.name == *name)) {
        node.fleet.refresh().await?;
    }
    Ok(gather(node, Survey { run: record.run.clone(), epoch: record.epoch, workers: record.workers.clone() }).await)
}

/// Puts the reading of a run that has ended into the catalog, in the background. Nothing depends on that it works.
pub(crate) fn archive(node: &Arc<Node>, id: &str) {
    let (this, id) = (node.clone(), id.to_owned());
    node.host.spawn(async move {
        if let Err(error) = write_archive(&this, &id).await {
            tracing::warn!(run = id, %error, "the run's figures stay in its workers' memory only");
        }
    });
}

async fn write_archive(node: &Node, id: &str) -> Result<(), Unavailable> {
    let entry = node.registry.get(id).await?;
    let Some(record) = entry.live().filter(|record| record.phase.has_ended()) else { return Ok(()) };
    let Some(reading) = reading_of(node, record).await? else { return Ok(()) };
    node.catalog.swap(&key(record), None, codec::encode(&reading)).await?;
    // A delete that came in between has found nothing to remove.
    if node.registry.get(id).await?.live().is_none_or(|now| now.run != record.run) {
        forget(node, record).await?;
    }
    Ok(())
}

/// Removes a deleted run's reading from the catalog.
pub(crate) async fn forget(node: &Node, record: &RunRecord) -> Result<(), Unavailable> {
    node.catalog.remove(&key(record)).await
}

fn key(record: &RunRecord) -> String {
    format!("readings/{}", record.facts.submission)
}
