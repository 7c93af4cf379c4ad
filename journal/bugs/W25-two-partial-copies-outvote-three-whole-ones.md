# W25: Two equal partial copies outvoted three whole ones

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Two of five machines lacked the newest file. A run that was submitted through one of them could
finish with a partial sum. A seed of the story `bad_mounts` gave a wrong answer too.

**Cause.** The vote ended as soon as one other machine agreed, for submissions and for batches. Also, a worker of the
winning group listed the input again when it was asked to pin it, and pinned whatever it saw by then.

**Fix.** `inputs/src/tally.rs` decides. Where machines have copies of their own, or disagree, a view needs more than
half of all machines, and a silent one counts against it. Only one that says that it sees nothing is left out. A worker
pins only the listing with which it has voted, and the vote is void if the earliest voter's has changed, as when a bad
mount has moved from one machine to the next. On shared storage, which shows in equal inodes and times, two machines
are also enough if all others are down. A plain majority there would stop every stream once half of the fleet is
down, against promise 5.

**Test.** The story `lagging_copies`;
`tests/faults/test_mounts.py::test_a_partial_copy_is_not_believed_because_the_other_machines_are_slow[2]`; the tests in
`tally.rs`.

**Cost.** More than half of all machines list each input and batch, where two did. With copies of their own, all may read theirs,
and more than half must be up or forgotten. Two messages between workers have changed.

**What was left.** [Machines that share a second, lagging store](N-inputs-a-second-shared-store.md) looked like shared
storage.
