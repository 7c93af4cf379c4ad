//! Decides whether a read that has failed on one worker is that machine's fault, or the run's error.
//!
//! It is the run's error only if no worker can do that read, and more than half of the machines have looked and found
//! the file changed. A machine that is silent, or that cannot see the data at all, is no witness of that.

use std::{collections::BTreeSet, time::Duration};

use baton_cluster::machines;
use baton_connectors::{InputError, Probe};
use baton_protocol::copies::{DURABLE_COPIES, Member};
use futures::{StreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Answer, DataRoot, Question, outages};

/// The first worker that can do the read ends the inquiry, so a few are usually enough.
const ASKED_AT_ONCE: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(10);
/// Workers that are slow to note their outage are found out by the next epoch.
const NOTING_TIMEOUT: Duration = Duration::from_secs(1);

/// A read that has failed on one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    /// The input's name.
    pub input: String,
    /// What the worker met.
    pub error: InputError,
    /// How another worker can try the same read.
    pub probe: Probe,
}

/// Whose fault a failed read is.
pub enum Verdict {
    /// The input has changed for everyone, in this way.
    Certain(InputError),
    /// Those of the worker group that cannot do the read now have an outage, so the next worker group does without
    /// them.
    Local,
    /// The same, and none of the workers that have answered can see the file at all.
    OutOfSight,
}

/// `scope` names the outage of a worker whose copy differs. Runs that were pinned to that copy can still use it.
pub async fn inquire(root: DataRoot<'_>, worker_group: &[Member], probe: &Probe, scope: String) -> Verdict {
    let verdict = try_everywhere(root, probe).await;
    if let Verdict::Certain(_) = verdict {
        return verdict;
    }
    let question = Question::Check { probe: probe.clone(), scope: Some(scope) };
    let asked = Vec::from_iter(worker_group.iter().map(|member| root.ask(member, question.clone())));
    let _ = timeout(NOTING_TIMEOUT, join_all(asked)).await;
    verdict
}

/// Whether some other worker, drawn at random, can do a read that is late here. It is on another machine if there is one.
pub async fn another_can_read(root: DataRoot<'_>, probe: &Probe) -> bool {
    let fleet = &root.inputs.fleet;
    let mut others = fleet.known().to_vec();
    others.retain(|member| !member.gone && member.name != fleet.me.name);
    let draw = |member: &Member| (member.machine == fleet.me.machine, fleet.host.runtime.random());
    let Some(other) = others.into_iter().min_by_key(draw) else { return false };
    let answer = timeout(TIMEOUT, root.ask(&other, Question::Check { probe: probe.clone(), scope: None })).await;
    matches!(answer, Ok(Some(Answer::Checked(Ok(())))))
}

async fn try_everywhere(root: DataRoot<'_>, probe: &Probe) -> Verdict {
    let mut members = root.inputs.fleet.known().to_vec();
    members.retain(|member| !member.gone);
    let mut asked = Vec::new();
    for member in &members {
        let question = Question::Check { probe: probe.clone(), scope: None };
        asked.push(async move { (member, timeout(TIMEOUT, root.ask(member, question)).await) });
    }
    let mut answers = stream::iter(asked).buffer_unordered(ASKED_AT_ONCE);
    let (mut witnesses, mut found, mut is_out_of_sight) = (BTreeSet::new(), None, false);
    while let Some((member, answer)) = answers.next().await {
        match answer {
            Ok(Some(Answer::Checked(Ok(())))) => return Verdict::Local,
            Ok(Some(Answer::Checked(Err(error)))) if !error.is_local() => {
                witnesses.insert(&member.machine);
                found = found.or(Some(error));
            }
            Ok(Some(Answer::Checked(Err(error)))) => is_out_of_sight |= error.is_out_of_sight(),
            _ => {}
        }
    }
    let needed = DURABLE_COPIES.max(machines(&members) / 2 + 1);
    match found {
        Some(error) if witnesses.len() >= needed => Verdict::Certain(error),
        None if is_out_of_sight => Verdict::OutOfSight,
        _ => Verdict::Local,
    }
}

/// Tries the read on this worker.
pub(crate) async fn check(root: DataRoot<'_>, probe: Probe, scope: Option<String>) -> Result<(), InputError> {
    let tried = probe.clone();
    let outcome = root.with(move |root| tried.check(root)).await;
    if let (Err(error), Some(scope)) = (&outcome, scope) {
        outages::note_failed(root.inputs, root.name, probe, (!error.is_local()).then_some(scope));
    }
    outcome
}
