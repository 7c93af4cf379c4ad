//! What a coordinator does when no copy of something saved is in reach.
//!
//! It computes the saved versions again, which is called a replay, and keeps the result only if it has the digest that
//! the record names. A replay can fail although the run is sound, for example if a stream's old batches have been
//! removed. No worker can know that the copies are lost, so the run then pauses until one of them is back. One that has
//! ended stays as it is, and its readers are told. Only a user can give it up.
//!
//! The record names the checkpoint that a replay has come to, so a fault costs it no more than it would cost the run.

use baton_protocol::{
    Digest,
    checkpoint::{FileName, Head},
    ledger::Ending,
    pause::{Condition, lost_versions},
    record::{RunRecord, Saved},
    view::Phase,
};
use baton_store::{Missing, Store};

use crate::old_batches::Unconfirmed;

/// Why an epoch is a replay, and what it must come to.
pub(crate) struct Replay {
    pub saved: Saved,
    pub missing: Missing,
    /// That of the checkpoint which the epoch begins with.
    pub history: Digest,
    /// Whether that is the record's [`replayed`](RunRecord::replayed).
    pub is_resumed: bool,
}

impl Replay {
    /// Ends the replay in `record`. It has `made` this checkpoint, and come to this `ending`.
    pub fn end(
        &self,
        record: &mut RunRecord,
        made: Option<Saved>,
        ending: Option<&Ending>,
        unconfirmed: Option<&Unconfirmed>,
    ) {
        let outcome = |saved: &Saved| (saved.head.version, saved.history);
        let same = made.filter(|made| outcome(made) == outcome(&self.saved));
        let error = match ending {
            Some(Ending::Failed(failure)) => failure.summary(),
            _ => "they came out differently, so an input has changed, or a topic was cut otherwise",
        };
        match (same, unconfirmed) {
            (Some(saved), _) => {
                record.commit(saved);
                record.missing = None;
                record.coordinator.take_if(|_| record.held || record.phase.has_ended());
            }
            (None, Some(Unconfirmed { vote, obstacle, copy })) => {
                record.retry_status.note_tried(*copy);
                self.give_up(
                    record,
                    vote.clone(),
                    &format!("{obstacle}; from one machine's copy they came out differently"),
                );
            }
            // An input may have been mended since the earlier epochs read it.
            (None, None) if self.is_resumed => record.replayed = None,
            (None, None) => self.give_up(record, Condition::Copy, error),
        }
    }

    /// Pauses the run until a copy is back, or the `condition` holds.
    pub fn give_up(&self, record: &mut RunRecord, condition: Condition, error: &str) {
        record.give_up_replay(condition, error);
        record.report(Phase::Paused, Some(lost_versions(Some(self.missing.to_string()), error)));
    }
}

/// The head of the run's checkpoint, with its pending states; or a file of it that no one in reach has, of those that
/// have been missed so far.
pub async fn checkpoint_of(store: &Store, record: &RunRecord) -> Result<Head, Missing> {
    let Some(saved) = record.saved else { return Ok(Head::default()) };
    load_head(store, record, saved.head).await
}

/// The same for any head of the run.
pub async fn load_head(store: &Store, record: &RunRecord, name: FileName) -> Result<Head, Missing> {
    let mut head: Head = store.load(&record.run, &[name]).await?;
    if !head.pending_files.is_empty() {
        head.pending = store.load(&record.run, &head.pending_files).await?;
    }
    if let Some(file) = record.missing.filter(|file| head.files().contains(file) || head.has_sink_file(file)) {
        store.get(&record.run, file).await?;
    }
    Ok(head)
}
