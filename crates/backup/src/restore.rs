//! Restoring a backup into a new cluster. One that was cut short goes on where it was.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use baton_client::{Client, Error};
use baton_protocol::{Digest, backup::RunBackup, checkpoint::FileName};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::{FILES_AT_ONCE, Outcome, Place, RUNS_AT_ONCE};

/// Restores the backup with this number, or the newest. A run whose blobs are damaged is among the failures, and keeps no other back.
pub async fn restore(client: &Client, place: &Place, number: Option<u64>) -> Result<Outcome> {
    let backups = place.backups().await?;
    let (oldest, &newest) =
        backups.first().zip(backups.last()).with_context(|| format!("there is no backup in {}", place.name))?;
    let mut outcome = Outcome { backup: number.unwrap_or(newest), ..Outcome::default() };
    ensure!(backups.contains(&outcome.backup), "{} has only the backups from {oldest} to {newest}", place.name);
    let contents = place.read_backup(outcome.backup).await?;
    client.begin_restore(&contents.facts).await?;

    let (turns, copied_bytes) = (Semaphore::new(FILES_AT_ONCE), AtomicU64::new(0));
    let restore_run = &async |digest: Digest| {
        let RunBackup::<Value> { run, record, files } = place.read_json(digest).await?;
        let restore_file = async |file: FileName| {
            let _turn = turns.acquire().await;
            let contents = place.read_blob(file.digest).await?;
            copied_bytes.fetch_add(contents.len() as u64, Relaxed);
            anyhow::Ok(client.restore_file(&run, file, &contents).await?)
        };
        if client.status(&run.id).await.is_err() {
            stream::iter(files).map(Ok).try_for_each_concurrent(FILES_AT_ONCE, restore_file).await?;
        }
        anyhow::Ok(client.restore_run(record).await?)
    };
    let runs = stream::iter(contents.runs).map(|(id, digest)| async move { (id, restore_run(digest).await) });
    let mut runs = runs.buffer_unordered(RUNS_AT_ONCE);
    while let Some((id, restored)) = runs.next().await {
        match restored {
            Ok(true) => outcome.runs += 1,
            Ok(false) => outcome.deleted_runs.push(id),
            Err(error) if error.downcast_ref().is_some_and(Error::is_outage) => {
                return Err(error.context("the restore was cut short; the same command goes on with it"));
            }
            Err(error) => drop(outcome.failures.insert(id, format!("{error:#}"))),
        }
    }
    outcome.deleted_runs.sort();
    Ok(Outcome { copied_bytes: copied_bytes.load(Relaxed), ..outcome })
}
