//! Removing old backups. Their own files go first, so that every backup which is listed is whole, whenever this is cut short.

use anyhow::{Context, Result};
use baton_protocol::backup::RunBackup;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::de::IgnoredAny;

use crate::{
    Place, RUNS_AT_ONCE,
    lock::Lock,
    place::{Contents, backup_path, blob_path},
};

const REMOVED_AT_ONCE: usize = 32;

/// Leaves only the newest `kept` backups, and the blobs that they name. Gives the numbers of the others.
pub(crate) async fn prune(place: &Place, lock: &Lock<'_>, kept: usize) -> Result<Vec<u64>> {
    let mut old = Vec::from_iter(place.backups().await?);
    let (mut unused, mut read) = (place.blobs().await?, std::collections::BTreeSet::new());
    for number in old.split_off(old.len().saturating_sub(kept)) {
        let unreadable = || format!("backup {number} cannot be read, so none is removed");
        let root = place.contents_of(number).await.with_context(unreadable)?;
        let contents: Contents = place.read_json(root).await.with_context(unreadable)?;
        let unread = Vec::from_iter(contents.runs.into_values().filter(|run| read.insert(*run)));
        unread.iter().chain([&root]).for_each(|blob| _ = unused.remove(blob));
        let mut runs = stream::iter(unread).map(|run| place.read_json(run)).buffer_unordered(RUNS_AT_ONCE);
        while let Some(RunBackup::<IgnoredAny> { files, .. }) = runs.try_next().await.with_context(unreadable)? {
            files.iter().for_each(|file| _ = unused.remove(&file.digest));
        }
    }
    for paths in [Vec::from_iter(old.iter().copied().map(backup_path)), unused.into_iter().map(blob_path).collect()] {
        for some in paths.chunks(REMOVED_AT_ONCE) {
            lock.check().await?;
            try_join_all(some.iter().map(|path| place.remove(path))).await?;
        }
    }
    Ok(old)
}
