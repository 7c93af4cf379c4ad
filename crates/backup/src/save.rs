//! Making a backup. Each run is taken at one of its saved versions, no older than when the backup began.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use baton_client::{Client, Error};
use baton_protocol::{
    Digest,
    backup::{ClusterFacts, RunBackup},
    checkpoint::FileName,
    view::Refusal,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;
use tokio::{sync::Semaphore, time::sleep};

use crate::{
    FILES_AT_ONCE, Outcome, Place, RUNS_AT_ONCE,
    lock::Lock,
    prune::prune,
    root::{Contents, Owner, Root},
    uids,
};

/// A pin comes too late if the run has saved again just before it.
const PINS: usize = 3;
const PIN_RENEWAL_GAP: Duration = Duration::from_secs(3);

/// Adds a backup of the cluster to the place. A run with a file that no worker can supply is left out, and is among the failures.
/// Unless there is one, of which an older backup may have the last copy, only the newest `kept` complete backups stay.
pub async fn back_up(client: &Client, place: &Place, kept: Option<NonZero<usize>>) -> Result<Outcome> {
    let lock = Lock::new(place, kept.is_some());
    let (turns, holder) = (Semaphore::new(FILES_AT_ONCE), rand::random());
    let copier = Copier { client, place, holder, sound_blobs: Mutex::default(), turns, copied_bytes: 0.into() };
    let work = async {
        let (mut outcome, facts) = add_backup(&copier, &lock).await?;
        if let Some(kept) = kept.filter(|_| outcome.failures.is_empty()) {
            let pruned = prune(place, &lock, &facts, kept.get(), &mut outcome).await;
            pruned.with_context(|| format!("after backup {} was made", outcome.backup))?;
        }
        Ok(outcome)
    };
    lock.hold_during(work).await
}

/// One that another has overtaken reads the cluster again, so no backup has anything older than the one before it has.
async fn add_backup(copier: &Copier<'_>, lock: &Lock<'_>) -> Result<(Outcome, ClusterFacts)> {
    let Copier { client, place, .. } = copier;
    loop {
        // In this order, or a backup that is made in between would seem to be of a future that the cluster has not had.
        let (earlier, facts) = (place.backups().await?, client.cluster_facts().await?);
        require_own(place, &earlier, &facts).await?;
        let (backup, contents) = (earlier.last().unwrap_or(&0) + 1, copier.copy_all(&facts).await?);
        let root = Root::new(copier.keep_json(&contents).await?, &facts);
        lock.check().await?;
        if place.publish(backup, &root).await? {
            lock.check().await?;
            let (runs, copied_bytes) = (contents.runs.len(), copier.copied_bytes.load(Relaxed));
            return Ok((
                Outcome { backup, runs, copied_bytes, failures: contents.left_out, ..Outcome::default() },
                facts,
            ));
        }
    }
}

/// The newest backup that can tell says whose the place is.
async fn require_own(place: &Place, backups: &BTreeSet<u64>, facts: &ClusterFacts) -> Result<()> {
    for &number in backups.iter().rev() {
        match place.owner(number, facts).await? {
            Owner::This => break,
            Owner::Unknown(_) => {}
            Owner::Another => bail!(
                "{} has the backups of another cluster, or of another copy of its folders; give this one a place of its own",
                place.name
            ),
        }
    }
    Ok(())
}

struct Copier<'a> {
    client: &'a Client,
    place: &'a Place,
    /// Tells its pins from those of other backups.
    holder: u64,
    /// Those that it has written, or has read back.
    sound_blobs: Mutex<BTreeSet<Digest>>,
    turns: Semaphore,
    copied_bytes: AtomicU64,
}

impl Copier<'_> {
    async fn copy_all(&self, facts: &ClusterFacts) -> Result<Contents> {
        let (mut copied_runs, mut left_out, mut next_after) = (BTreeMap::new(), BTreeMap::new(), Some(String::new()));
        let mut uids = BTreeMap::new();
        while let Some(after) = next_after {
            let page = self.client.backup_page(after).await?;
            let listed = page.runs.into_iter().map(|listed| (listed.run.id.clone(), Some(listed)));
            let runs = stream::iter(listed.chain(page.unlisted.into_iter().map(|id| (id, None))));
            let mut copies = runs
                .map(|(id, listed)| async move { (self.copy(&id, listed).await, id) })
                .buffer_unordered(RUNS_AT_ONCE);
            while let Some((copied, id)) = copies.next().await {
                let Some((uid, blob)) = copied? else { continue };
                uids.insert(id.clone(), uid);
                match blob {
                    Err(error) if is_gone(&error) => drop(left_out.insert(id, error.to_string())),
                    blob => drop(copied_runs.insert(id, blob?)),
                }
            }
            next_after = page.next_after;
        }
        // These come last, so that no run is newer than the restrictions and revocations that bind it.
        let ClusterFacts { revoked, restrictions, .. } = self.client.cluster_facts().await?;
        Ok(Contents {
            facts: ClusterFacts { cluster: facts.cluster.clone(), revoked, restrictions, descent: None },
            runs: copied_runs,
            left_out,
            uids: Some(uids),
        })
    }

    /// Gives the run's uid and its blob, unless the run has been deleted meanwhile.
    async fn copy(&self, id: &str, listed: Option<RunBackup<Value>>) -> Result<Option<(String, Result<Digest>)>> {
        if let Some(listed) = listed {
            match self.copy_as_listed(&listed).await {
                Err(error) if is_gone(&error) => {}
                copied => return Ok(Some((uids::of_record(&listed.record)?, copied))),
            }
        }
        let renew = async {
            loop {
                sleep(PIN_RENEWAL_GAP).await;
                // Should the pin lapse, a file is missed, and the run is pinned again.
                let _ = self.client.renew_pin(id, self.holder).await;
            }
        };
        let copied = tokio::select! {
            copied = self.copy_pinned(id) => copied,
            never = renew => never,
        };
        self.client.unpin(id, self.holder).await?;
        Ok(match copied {
            Ok((uid, blob)) => Some((uid, Ok(blob))),
            Err(error) => uids::in_cluster(self.client, id).await?.map(|uid| (uid, Err(error))),
        })
    }

    async fn copy_pinned(&self, id: &str) -> Result<(String, Digest)> {
        let attempt = async || {
            let pinned = self.client.pin(id, self.holder).await?;
            Ok((uids::of_record(&pinned.record)?, self.copy_as_listed(&pinned).await?))
        };
        let mut copied = attempt().await;
        for _ in 1..PINS {
            if copied.as_ref().is_err_and(is_gone) {
                copied = attempt().await;
            }
        }
        copied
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

    /// `contents` are awaited only if the place cannot give them back. A blob's name does not show that it is whole.
    async fn keep(&self, digest: Digest, contents: impl Future<Output = Result<Vec<u8>>>) -> Result<()> {
        let _turn = self.turns.acquire().await;
        let is_known = self.sound_blobs.lock().contains(&digest);
        if !is_known && self.place.read_blob(digest).await.is_err() {
            let contents = contents.await?;
            self.copied_bytes.fetch_add(contents.len() as u64, Relaxed);
            self.place.write_blob(digest, contents).await?;
        }
        self.sound_blobs.lock().insert(digest);
        Ok(())
    }
}

/// Whether a run or one of its files was not found.
fn is_gone(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(Refusal::NotFound(_))))
}
