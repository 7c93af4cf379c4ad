//! Every reason for which a run waits. `baton reasons > docs/reasons.md` prints this for the manual.
//!
//! Programs go by the codes, so none is ever renamed. A wording may change, but records keep the old one: leave it here.

use super::Kind;

/// In the manual's order.
pub const KINDS: &[Kind] = &[
    Kind { code: "paused_by_user", wordings: &["paused by a user"], advice: "`baton resume` it." },
    Kind {
        code: "queued",
        wordings: &["number … in the queue"],
        advice: "It waits for memory, or for tables that another run is preparing.",
    },
    Kind {
        code: "starting",
        wordings: &["looking for workers", "resumed"],
        advice: "It begins within seconds, or pauses with another reason.",
    },
    Kind {
        code: "awaiting_batch",
        wordings: &["waiting for _SUCCESS", "the batch in … is no longer there"],
        advice: "Complete the stream's next batch. Meanwhile the run may pause, to give others its memory.",
    },
    Kind {
        code: "awaiting_brokers",
        wordings: &["waiting for the brokers", "waiting for the upgrade of all workers, as … begins with false dates"],
        advice: "A batch of a Kafka topic is 3 s overdue. After 15 s another worker tries.",
    },
    Kind {
        code: "input_unconfirmed",
        wordings: &["too few workers confirm"],
        advice: "Let most [reference machines](guarantees.md#inputs) see the same files.",
    },
    Kind {
        code: "input_missing",
        wordings: &["no worker sees an input", "input `…The run has no copy of it in reach"],
        advice: "Mount it, put it back, or cancel the run.",
    },
    Kind {
        code: "refresh_failed",
        wordings: &["an input cannot be refreshed"],
        advice: "Mend the input, or start its database.",
    },
    Kind {
        code: "refresh_out_of_reach",
        wordings: &["a refreshed input is out of reach"],
        advice: "Start the workers that it names.",
    },
    Kind {
        code: "input_slow",
        wordings: &["the data root is slow"],
        advice: "Looking for a batch has taken over 3 s.",
    },
    Kind {
        code: "object_store_silent",
        wordings: &["… gets no answer from the object store"],
        advice: "If others reach the store, the run leaves that worker out within about 20 s.",
    },
    Kind {
        code: "too_little_room",
        wordings: &["too little room"],
        advice: "Mend the step, often a join that multiplies rows, or free or add memory and disk.",
    },
    Kind {
        code: "halted",
        wordings: &["halted"],
        advice: "A function, file, batch or row has passed [a limit](limitations.md#workflows). Mend it, or `baton \
                 resume`, which lifts the limit on time. If work has crashed, please report that.",
    },
    Kind {
        code: "over_quota",
        wordings: &["over its quota"],
        advice: "An admin can `baton resume` it, which lifts [that limit](operations.md#limits-on-a-run).",
    },
    Kind {
        code: "retrying",
        wordings: &["retrying"],
        advice: "A worker was lost, or cannot read an input. The run does without it, unless fewer than two machines \
                 can read, or a third of its workers lack S3.",
    },
    Kind {
        code: "too_few_workers",
        wordings: &["too few workers"],
        advice: "Start the missing ones, or [`baton forget`](operations.md#when-the-catalog-restarts) them. `baton \
                 status --workers` says why each is down.",
    },
    Kind {
        code: "too_few_disks",
        wordings: &["a checkpoint needs … machines"],
        advice: "Look for full, slow or stalled disks.",
    },
    Kind {
        code: "machine_left_out",
        wordings: &["machine … has failed … times in a row"],
        advice: "The run does without [that machine](operations.md#a-machine-that-keeps-failing).",
    },
    Kind {
        code: "disk_stalled",
        wordings: &[
            "… is left out, as its disk does not answer",
            "a saved file is on a disk that does not answer",
            "… are left out, as their disks do not answer",
        ],
        advice: "Look at [those disks](operations.md#a-disk-that-does-not-answer). What only they hold is computed \
                 again after 30 s.",
    },
    Kind {
        code: "connections_stuck",
        wordings: &["connections are stuck"],
        advice: "UDP gets through, but TCP does not. Look for a firewall or a wrong MTU. After 20 s the two count as \
                 cut off.",
    },
    Kind {
        code: "versions_out_of_reach",
        wordings: &["saved versions are out of reach"],
        advice: "They are computed again, and readers wait. If that fails, bring a disk back, or mend the input and \
                 `baton resume`, even if the run has ended.",
    },
    Kind {
        code: "submission_out_of_reach",
        wordings: &["no worker in reach has a copy of the submission"],
        advice: "Start those workers, or delete the run and submit it again.",
    },
    Kind { code: "on_probation", wordings: &["a worker crashed"], advice: "It has one worker for 10 s." },
    Kind {
        code: "crashes_workers",
        wordings: &["it crashes workers"],
        advice: "[Report it](operations.md#a-run-that-crashes-workers). `baton resume` tries again.",
    },
    Kind {
        code: "other_release",
        wordings: &["it was submitted to another release", "halted: …the workflow was accepted by another release"],
        advice: "[Fork it](operations.md#upgrading), by the commands that it gives.",
    },
    Kind {
        code: "recovered",
        wordings: &["recovered:"],
        advice: "The catalog had lost it, or an amendment. `baton resume` it.",
    },
    Kind {
        code: "no_quorum",
        wordings: &["no catalog quorum"],
        advice: "Read the catalog members' logs. If other workers have a quorum, this one is cut off.",
    },
    Kind {
        code: "catalog_restarted",
        wordings: &["the catalog has restarted", "the catalog has just started"],
        advice: "Start the workers that it names, or `baton forget` them.",
    },
    Kind {
        code: "catalog_full",
        wordings: &["the catalog refuses to write"],
        advice: "etcd has reached its 8 GiB. Compact and defragment it, and run `etcdctl alarm disarm`.",
    },
];
