//! Where the full message of a failed run is kept. It may quote the run's data, so it is one of the run's files, and is
//! copied and deleted with its results. The record names the file, and has only a summary.

use std::time::Duration;

use baton_host::Host;
use baton_protocol::{
    Digest, Epoch, Version,
    checkpoint::{FileName, RunKey},
    failure::{Failure, MESSAGE_OUT_OF_REACH},
    record::RunRecord,
    stored,
    view::RunStatus,
};
use baton_store::Store;
use tokio::time::timeout;

/// How long a run that has failed waits for a disk to take the message.
const SAVE_TIME: Duration = Duration::from_millis(500);
/// How long a status waits for the message, if the workers that have it are silent.
const SEARCH_TIME: Duration = Duration::from_secs(2);

/// Saves the message of a failure in `version`. A run fails all the same if no disk takes it: the summary names the
/// step.
pub async fn save(
    host: &Host,
    store: &Store,
    run: &RunKey,
    epoch: Epoch,
    version: Version,
    failure: &Failure,
) -> FileName {
    // The record has the digest. Without the random number, guesses at a quoted value could be checked against it.
    let contents = stored::encode(&(host.runtime.random(), failure.message_with_data().to_owned()));
    let name = FileName { group: 0, epoch, version, digest: Digest::of(&contents) };
    if let Err(error) = store.put_somewhere(run, name, contents, SAVE_TIME).await {
        tracing::warn!(run = run.id, %error, "cannot save the full message of the run's error");
    }
    name
}

/// The run's status with the full message as its reason, for a client that may read the run's rows.
pub async fn status_with_data(store: &Store, record: &RunRecord) -> RunStatus {
    let Some(file) = record.error_file else { return record.status() };
    match timeout(SEARCH_TIME, store.load::<(u64, String)>(&record.run, &[file])).await {
        Ok(Ok((_, message))) => RunStatus { reason: Some(message), ..record.status() },
        _ => status_without_data(record),
    }
}

/// The run's status when its files cannot be read. It says so if it has only the summary of an error.
pub fn status_without_data(record: &RunRecord) -> RunStatus {
    let mut status = record.status();
    status
        .reason
        .iter_mut()
        .filter(|_| record.error_file.is_some())
        .for_each(|summary| *summary += MESSAGE_OUT_OF_REACH);
    status
}
