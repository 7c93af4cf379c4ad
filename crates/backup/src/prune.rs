//! Removing old backups. Their own files go first, so that every backup which is listed is whole, whenever this is cut short.

use std::collections::BTreeSet;

use anyhow::Result;
use baton_protocol::{
    Digest,
    backup::{ClusterFacts, RunBackup},
};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::de::IgnoredAny;

use crate::{
    Outcome, Place, RUNS_AT_ONCE,
    lock::Lock,
    place::{backup_path, blob_path, is_damage},
    root::{Contents, Owner},
};

const REMOVED_AT_ONCE: usize = 32;

/// Removes this cluster's backups that are older than its `kept` newest complete ones, and the blobs that no other names.
pub(crate) async fn prune(
    place: &Place,
    lock: &Lock<'_>,
    facts: &ClusterFacts,
    kept: usize,
    outcome: &mut Outcome,
) -> Result<()> {
    let (mut blobs, mut complete) = (Blobs { unused: place.blobs().await?, read_runs: BTreeSet::new() }, 0);
    for number in place.backups().await?.into_iter().rev() {
        let owner = place.owner(number, facts).await?;
        if owner == Owner::This && complete >= kept {
            outcome.removed_backups.insert(0, number);
            continue;
        }
        match (blobs.spare_those_of(place, number).await, owner) {
            (Ok(_), Owner::Unknown(reason)) => drop(outcome.doubtful_backups.insert(number, reason)),
            (Ok(contents), owner) => complete += usize::from(owner == Owner::This && contents.left_out.is_empty()),
            (Err(error), _) if is_damage(&error) => {
                let root = format!("{}/{}", place.name, backup_path(number));
                let reason =
                    format!("{error}. It may name any blob, so none is removed for as long as {root} is there");
                outcome.doubtful_backups.insert(number, reason);
                blobs.unused.clear();
            }
            (Err(error), _) => return Err(error.context(format!("backup {number} cannot be read, so none is removed"))),
        }
    }
    let roots = Vec::from_iter(outcome.removed_backups.iter().copied().map(backup_path));
    for paths in [roots, blobs.unused.into_iter().map(blob_path).collect()] {
        for some in paths.chunks(REMOVED_AT_ONCE) {
            lock.check().await?;
            try_join_all(some.iter().map(|path| place.remove(path))).await?;
        }
    }
    Ok(())
}

struct Blobs {
    unused: BTreeSet<Digest>,
    /// The runs whose files have been taken off that list.
    read_runs: BTreeSet<Digest>,
}

impl Blobs {
    async fn spare_those_of(&mut self, place: &Place, backup: u64) -> Result<Contents> {
        let list = place.read_root(backup).await?.contents;
        let contents: Contents = place.read_json(list).await?;
        self.unused.remove(&list);
        let unread = Vec::from_iter(contents.runs.values().copied().filter(|run| !self.read_runs.contains(run)));
        let read = async |run| anyhow::Ok((run, place.read_json::<RunBackup<IgnoredAny>>(run).await?.files));
        let mut runs = stream::iter(unread).map(read).buffer_unordered(RUNS_AT_ONCE);
        while let Some((run, files)) = runs.try_next().await? {
            files.iter().map(|file| file.digest).chain([run]).for_each(|blob| _ = self.unused.remove(&blob));
            self.read_runs.insert(run);
        }
        Ok(contents)
    }
}
