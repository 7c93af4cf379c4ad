//! Pins a Delta or Iceberg table in a folder, by the rule for plain files.
//!
//! There is a vote in each of the two steps. The first is on the manifest that the log gives. The second is on what is left
//! of that manifest after pruning, and on the contents of those files, so no later commit disturbs it.

use std::{path::Path, sync::Arc, time::Duration};

use baton_connectors::{InputError, Snapshot};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    Answer, DataRoot, Origin, Question, Surveyed,
    pin::{confirm, list_one, narrow, pin_listed},
    references::References,
    view::Source,
};

/// The client tries again after these.
const MOST_VOTES: usize = 8;
/// A machine that has not told its newest version by then counts as one that is ahead of all.
const PATIENCE: Duration = Duration::from_secs(5);

/// What a vote on a table is about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TablePart {
    Log,
    /// The files of this manifest.
    Files(Arc<Snapshot>),
}

/// The manifest that most machines' logs give. A vote is repeated if a commit may have come between their looks.
pub(crate) async fn survey(root: DataRoot<'_>, source: Source) -> Result<Surveyed, InputError> {
    let source = Source { table: Some(TablePart::Log), ..source };
    let mut own = list_one(root, &source).await;
    for _ in 1..MOST_VOTES {
        let voted = own.digest;
        match confirm(root, &source, own).await {
            Err(error) if error.is_transient() => {
                own = list_one(root, &source).await;
                if own.digest == voted {
                    return Err(error);
                } else if let Some(surveyed) = survey_shared(root, &source).await {
                    return Ok(surveyed);
                } else if let Some(version) = version_of_copies(root, &source).await {
                    return survey_once_copied(root, source, version).await.ok_or(error);
                }
                own = list_one(root, &source).await;
            }
            surveyed => return surveyed,
        }
    }
    confirm(root, &source, own).await
}

/// The newest version of a table that is being written to, if most machines see the very same log up to there. They
/// then share it with this one, which therefore does not lag. No later commit disturbs this vote.
async fn survey_shared(root: DataRoot<'_>, source: &Source) -> Option<Surveyed> {
    // An Iceberg table's columns may be newer than its version.
    let (newest, mut source) = (pin_listed(root, source, Vec::new()).await.ok()?, source.clone());
    source.spec.version = Some(newest.table.as_ref()?.version);
    let (_, scope, origin) = confirm(root, &source, list_one(root, &source).await).await.ok()?;
    (origin == Origin::Here).then_some((newest, scope, origin))
}

/// The least version of a Delta table that most machines' copies have not gone beyond. So no copy that lags decides.
async fn version_of_copies(root: DataRoot<'_>, source: &Source) -> Option<u64> {
    let (own, references) = (newest(root, source.clone()).await?, References::usual(root.inputs));
    let ask = async |member| match timeout(PATIENCE, root.ask(member, Question::Newest(source.clone()))).await {
        Ok(Some(Answer::Newest(version))) => version,
        _ => None,
    };
    let asked = Vec::from_iter(references.others.iter().map(ask));
    let mut versions = Vec::from_iter(join_all(asked).await.into_iter().flatten());
    versions.extend(references.machines.contains(&root.inputs.fleet.me.machine).then_some(own));
    versions.sort_unstable();
    versions.get(references.machines.len() / 2).copied()
}

/// Gives the copies that trail a while to reach the `version`.
async fn survey_once_copied(root: DataRoot<'_>, mut source: Source, version: u64) -> Option<Surveyed> {
    source.spec.version = Some(version);
    for _ in 0..MOST_VOTES {
        match confirm(root, &source, list_one(root, &source).await).await {
            Ok(surveyed) => return Some(surveyed),
            Err(_) => sleep(PATIENCE / MOST_VOTES as u32).await,
        }
    }
    None
}

/// Of this machine's copy, if it is a Delta table.
pub(crate) async fn newest(root: DataRoot<'_>, source: Source) -> Option<u64> {
    let source = Source { table: Some(TablePart::Log), ..source };
    let table = pin_listed(root, &source, Vec::new()).await.ok()?.table?;
    (table.format == "delta").then_some(table.version)
}

/// Prunes and pins the `snapshot` as most machines do.
pub(crate) async fn pin(
    root: DataRoot<'_>,
    source: Source,
    snapshot: Snapshot,
    origin: Origin,
) -> Result<Snapshot, InputError> {
    let snapshot = Arc::new(snapshot);
    let root = DataRoot { name: snapshot.files[0].root_or(root.name), ..root };
    let source = Source { table: Some(TablePart::Files(snapshot.clone())), ..source };
    // Machines that see the very same log also share the folder that it is in.
    let is_beside_log = snapshot.files.iter().all(|file| Path::new(&file.path).starts_with(&source.spec.path));
    if origin == Origin::Here && source.spec.service.is_none() && is_beside_log {
        match narrow(root, &source, Snapshot::clone(&snapshot)).await {
            Err(error) if error.is_local() => {}
            pinned => return pinned,
        }
    }
    Ok(confirm(root, &source, list_one(root, &source).await).await?.0)
}
