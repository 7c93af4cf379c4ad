//! Making a backup. Each run is taken at one of its saved versions, no older than when the backup began.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use baton_client::{Client, Error};
use baton_protocol::{Digest, backup::RunBackup, checkpoint::FileName, view::Refusal};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::{FILES_AT_ONCE, Outcome, Place, RUNS_AT_ONCE, lock::Lock, place::Contents, prune::prune};

/// A pin comes too late if the run has saved again just before it.
const PINS: usize = 3;

/// Adds a backup of the cluster to the place. A run with a file that no worker can supply is left out, and is among the failures.
/// Unless there is one, of which an older backup may have the last copy, only the newest `kept` backups stay.
pub async fn back_up(client: &Client, place: &Place, kept: Option<NonZero<usize>>) -> Result<Outcome> {
    let lock = Lock::new(place, kept.is_some());
    let work = async {
        let mut outcome = add_backup(client, place, &lock).await?;
        if let Some(kept) = kept.filter(|_| outcome.failures.is_empty()) {
            let removed = prune(place, &lock, kept.get()).await;
            outcome.removed_backups = removed.with_context(|| format!("after backup {} was made", outcome.backup))?;
        }
        Ok(outcome)
    };
    lock.hold_during(work).await
}

async fn add_backup(client: &Client, place: &Place, lock: &Lock<'_>) -> Result<Outcome> {
    let (facts, newest) = (client.cluster_facts().await?, place.backups().await?.pop_last());
    if let Some(newest) = newest {
        let is_own = place.read_backup(newest).await?.facts.cluster == facts.cluster;
        ensure!(is_own, "{} has the backups of another cluster; give this one a place of its own", place.name);
    }
    let (blobs, turns) = (place.blobs().await?.into(), Semaphore::new(FILES_AT_ONCE));
    let copier = &Copier { client, place, blobs, turns, copied_bytes: 0.into() };
    let (mut contents, mut failures) = (Contents { facts, runs: BTreeMap::new() }, BTreeMap::new());
    let mut next_after = Some(String::new());
    while let Some(after) = next_after {
        let page = client.backup_page(after).await?;
        let listed = page.runs.into_iter().map(|listed| (listed.run.id.clone(), Some(listed)));
        let runs = stream::iter(listed.chain(page.unlisted.into_iter().map(|id| (id, None))));
        let mut copies =
            runs.map(|(id, listed)| async move { (copier.copy(&id, listed).await, id) }).buffer_unordered(RUNS_AT_ONCE);
        while let Some((copied, id)) = copies.next().await {
            match copied {
                Err(error) if is_gone(&error) => drop(failures.insert(id, error.to_string())),
                copied => contents.runs.extend(copied?.map(|digest| (id, digest))),
            }
        }
        next_after = page.next_after;
    }
    let backup = newest.unwrap_or(0) + 1;
    let root = copier.keep_json(&contents).await?;
    lock.check().await?;
    place.write_backup(backup, root).await?;
    Ok(Outcome {
        backup,
        runs: contents.runs.len(),
        copied_bytes: copier.copied_bytes.load(Relaxed),
        failures,
        ..Outcome::default()
    })
}

struct Copier<'a> {
    client: &'a Client,
    place: &'a Place,
    /// Those that the place has.
    blobs: Mutex<BTreeSet<Digest>>,
    turns: Semaphore,
    copied_bytes: AtomicU64,
}

impl Copier<'_> {
    /// Gives the run's blob, unless the run has been deleted meanwhile.
    async fn copy(&self, id: &str, listed: Option<RunBackup<Value>>) -> Result<Option<Digest>> {
        if let Some(listed) = listed {
            match self.copy_as_listed(&listed).await {
                Err(error) if is_gone(&error) => {}
                copied => return copied.map(Some),
            }
        }
        let copy_pinned = async || self.copy_as_listed(&self.client.pin(id).await?).await;
        let mut copied = copy_pinned().await;
        for _ in 1..PINS {
            if copied.as_ref().is_err_and(is_gone) {
                copied = copy_pinned().await;
            }
        }
        self.client.unpin(id).await?;
        if copied.is_err() && matches!(self.client.status(id).await, Err(Error::Refused(Refusal::NotFound(_)))) {
            return Ok(None);
        }
        copied.map(Some)
    }

    async fn copy_as_listed(&self, listed: &RunBackup<Value>) -> Result<Digest> {
        let copy = |&file: &FileName| {
            self.keep(file.digest, async move { Ok(self.client.backup_file(&listed.run, file).await?) })
        };
        stream::iter(&listed.files).map(Ok).try_for_each_concurrent(FILES_AT_ONCE, copy).await?;
        self.keep_json(listed).await
    }

    async fn keep_json(&self, value: &impl Serialize) -> Result<Digest> {
        let contents = serde_json::to_vec(value)?;
        let digest = Digest::of(&contents);
        self.keep(digest, async { Ok(contents) }).await.map(|()| digest)
    }

    /// `contents` are awaited only if the place lacks them.
    async fn keep(&self, digest: Digest, contents: impl Future<Output = Result<Vec<u8>>>) -> Result<()> {
        let _turn = self.turns.acquire().await;
        if !self.blobs.lock().contains(&digest) {
            let contents = contents.await?;
            self.copied_bytes.fetch_add(contents.len() as u64, Relaxed);
            self.place.write_blob(digest, contents).await?;
            self.blobs.lock().insert(digest);
        }
        Ok(())
    }
}

/// Whether a run or one of its files was not found.
fn is_gone(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(Refusal::NotFound(_))))
}
