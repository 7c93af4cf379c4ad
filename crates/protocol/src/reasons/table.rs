//! Every reason for which a run waits. `baton reasons > docs/reasons.md` prints this for the manual.
//!
//! Programs and records go by the codes, so none is ever renamed. Nothing goes by a wording.

use serde::{Deserialize, Serialize};

/// A row of the manual.
pub struct Entry {
    /// The name of a [`Code`].
    pub code: &'static str,
    /// How its reasons mostly begin, with `…` for any text.
    pub wording: &'static str,
    /// What to do, in Markdown.
    pub advice: &'static str,
}

macro_rules! codes {
    ($($variant:ident = $code:literal, $wording:literal, $advice:literal;)*) => {
        /// What programs know a reason by. All reasons with one code call for the same action.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Code {
            $(#[doc = $advice] #[serde(rename = $code)] $variant,)*
            /// The run has failed.
            Failed,
            /// One that another release has given. This one gives it to no run.
            #[serde(other)]
            Other,
        }

        /// In the manual's order.
        pub const MANUAL: &[Entry] = &[$(Entry { code: $code, wording: $wording, advice: $advice }),*];
    };
}

codes! {
    PausedByUser = "paused_by_user", "paused by a user",
        "`baton resume` it.";
    Queued = "queued", "number … in the queue",
        "It waits for memory, for tables that another run is preparing, or for wide runs to end. It names the run with those tables or the most memory, unless it reads restricted data.";
    Starting = "starting", "looking for workers",
        "It begins within seconds, or pauses with another reason.";
    AwaitingBatch = "awaiting_batch", "waiting for _SUCCESS",
        "Complete the stream's next batch. Meanwhile the run may pause, to give others its memory.";
    AwaitingClient = "awaiting_client", "waiting for a client",
        "[Drive it](python.md#loop-end-in-python). Meanwhile it may pause, to give others its memory.";
    AwaitingBrokers = "awaiting_brokers", "waiting for the brokers",
        "A batch of a Kafka topic is 3 s overdue. After 15 to 30 s another worker tries.";
    InputUnconfirmed = "input_unconfirmed", "too few workers confirm",
        "Let most [reference machines](guarantees.md#inputs) see the same files.";
    InputMissing = "input_missing", "no worker sees an input",
        "Mount it, put it back, or cancel the run.";
    RefreshFailed = "refresh_failed", "an input cannot be refreshed",
        "Mend the input, or start its database.";
    RefreshOutOfReach = "refresh_out_of_reach", "a refreshed input is out of reach",
        "Start the workers that it names.";
    InputSlow = "input_slow", "the data root is slow",
        "Looking for a batch has taken over 3 s.";
    ObjectStoreSilent = "object_store_silent", "… gets no answer from the object store",
        "If others reach the store, the run leaves that worker out within about 20 s.";
    TooLittleRoom = "too_little_room", "too little room",
        "Mend the step, often a join that multiplies rows, or free or add memory and disk.";
    Halted = "halted", "halted",
        "A function, file, batch or row has passed [a limit](limitations.md#workflows). Mend it, or `baton \
         resume`, which lifts the limit on time. If work has crashed, please report that.";
    OverQuota = "over_quota", "over its quota",
        "An admin can `baton resume` it, which lifts [that limit](operations.md#limits-on-a-run).";
    Retrying = "retrying", "retrying",
        "A worker was lost, or cannot read an input. The run does without it, unless fewer than two machines \
         can read, or a third of its workers lack S3.";
    TooFewWorkers = "too_few_workers", "too few workers",
        "Start the missing ones, or [`baton forget`](operations.md#when-the-catalog-restarts) them. `baton \
         status --workers` says why each is down.";
    TooFewDisks = "too_few_disks", "a checkpoint needs … machines",
        "Look for full, slow or stalled disks.";
    MachineLeftOut = "machine_left_out", "machine … has failed … times in a row",
        "The run does without [that machine](operations.md#a-machine-that-keeps-failing).";
    DiskStalled = "disk_stalled", "… is left out, as its disk does not answer",
        "Look at [those disks](operations.md#a-disk-that-does-not-answer). What only they hold is computed \
         again after 30 s.";
    ConnectionsStuck = "connections_stuck", "connections are stuck",
        "UDP gets through, but TCP does not. Look for a firewall or a wrong MTU. After 20 s the two count as \
         cut off.";
    VersionsOutOfReach = "versions_out_of_reach", "saved versions are out of reach",
        "They are computed again, and readers wait. If that fails, bring a disk back, or mend the input and \
         `baton resume`, even if the run has ended.";
    SubmissionOutOfReach = "submission_out_of_reach", "no worker in reach has a copy of the submission",
        "Start those workers, or delete the run and submit it again.";
    FileOutOfReach = "file_out_of_reach", "the run lacks a file",
        "It cannot be computed again, as an amendment cannot. Start the workers that it names.";
    OnProbation = "on_probation", "a worker crashed",
        "It has one worker for 10 s.";
    CrashesWorkers = "crashes_workers", "it crashes workers",
        "[Report it](operations.md#a-run-that-crashes-workers). `baton resume` tries again.";
    OtherRelease = "other_release", "it was submitted to another release",
        "[Fork it](operations.md#upgrading), by the command that it gives.";
    Recovered = "recovered", "recovered:",
        "The catalog had lost it, or an amendment. `baton resume` it.";
    NoQuorum = "no_quorum", "no catalog quorum",
        "Read the catalog members' logs. If other workers have a quorum, this one is cut off.";
    CatalogRestarted = "catalog_restarted", "the catalog has restarted",
        "Start the workers that it names, or `baton forget` them.";
    CatalogFull = "catalog_full", "the catalog refuses to write",
        "etcd has reached its 8 GiB. Compact and defragment it, and run `etcdctl alarm disarm`.";
}
