//! Collects the readings of a worker group.
//!
//! The question goes down a tree, and the readings are merged on the way up: with 1,000 workers no one makes more than
//! 32 calls.

use baton_protocol::{Epoch, checkpoint::RunKey};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use serde::{Deserialize, Serialize};

use super::Reading;
use crate::{
    Executors,
    message::{Reply, Request},
};

const BRANCHES: usize = 32;

/// Asks for the merged reading of these workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The run.
    pub run: RunKey,
    /// The epoch that the readings must be of.
    pub epoch: Epoch,
    /// The workers' names.
    pub workers: Vec<String>,
}

/// The merged reading of those workers that have one and answer.
pub(crate) fn gather(executors: &Executors, survey: Survey) -> BoxFuture<'_, Option<Reading>> {
    async move {
        let (own, others): (Vec<_>, Vec<_>) =
            survey.workers.into_iter().partition(|name| *name == executors.fleet.me.name);
        let branch = |workers: &[String]| {
            ask_branch(executors, Survey { run: survey.run.clone(), epoch: survey.epoch, workers: workers.to_vec() })
        };
        let branches: Vec<_> = others.chunks(others.len().div_ceil(BRANCHES).max(1)).map(branch).collect();
        let own = own.first().and_then(|_| executors.meters.read(&survey.run, survey.epoch));
        join_all(branches).await.into_iter().flatten().chain(own).reduce(Reading::merged)
    }
    .boxed()
}

/// The first worker asks the others. If it does not answer, this one does.
async fn ask_branch(executors: &Executors, mut survey: Survey) -> Option<Reading> {
    let member = executors.fleet.known().iter().find(|member| member.name == survey.workers[0]).cloned();
    if let Some(member) = member
        && let Ok(Reply::Reading(reading)) = executors.fleet.call(&member, &Request::Survey(survey.clone())).await
    {
        return reading.map(|reading| *reading);
    }
    survey.workers.remove(0);
    gather(executors, survey).await
}
