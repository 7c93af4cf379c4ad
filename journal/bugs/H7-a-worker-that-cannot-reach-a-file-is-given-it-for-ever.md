# H7: A worker that cannot reach a file is given it in every epoch

**State:** open. **Against:** P24, P59.

**How it showed.** A worker cannot reach the copies of a checkpoint file, and its coordinator can. One epoch after
another ends, for ever. A run with a large carried table has two workers of a fleet of twelve. One dies, and another
takes its place. Then a partial partition lets that newcomer reach only the run's other worker, and the run is paused
and resumed. The newcomer is to read some of the dead worker's files, and reaches none of their holders, so it ends the
epoch. The coordinator finds the file, and begins the next epoch with the same worker. That goes on for as long as the
partition lasts, while ten healthy machines are idle. The run saves nothing, and says `running`, with only the old news
of the death as its reason. The control: it finishes when the partition heals. All settings are the default ones. It
needs the network namespaces of tests/faults.

**Cause.** `RetryableFailure::Missing` blames no one (`Blocklist::note`, coordinator/src/worker_group.rs) and leaves no
reason in the record, and `checkpoint_of` (replay.rs) judges by what the coordinator alone can reach. Partial partitions
are looked for only within the worker group. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-worker-that-cannot-reach-a-file-is-given-it-for-ever.py`, which is expected to
fail: `scripts/known-bugs H7`.
