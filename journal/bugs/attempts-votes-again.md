# Attempts to break the fixes of the vote on inputs

An independent check of the fixes that came of [the first attempts](attempts-votes.md). It looked for wrong answers that were left, and for
runs that the fixes made wait.

| what was assumed | cases | what it found |
| --- | --- | --- |
| A folder with any name in it holds the stream | 2 | [a stray file made a run wait for ever](N-inputs-a-stray-file-passed-for-a-stream.md) |
| A batch that is not decided has yet to reach other copies | 3 | [false reasons](N-inputs-a-batch-waited-with-a-false-reason.md), two of them with two machines |
| A drained asker is left out | 1 | [it raised the majority](N-inputs-a-drained-asker-raised-the-majority.md) |
| Inodes and times of files tell a store from its copies | 2 | [not from hard links at the same path](N-inputs-a-copy-of-hard-links-passed-for-the-store.md). Behind a symbolic link they were told apart |
| Machines that see nothing can be left out at a submission | 3 | [a second store won](N-inputs-a-second-store-while-most-lack-their-mount.md) |

A machine that misses a vote keeps what it noted before. That was not staged. It matters only if most machines have left a store and then gone down,
which [guarantees.md](../../docs/guarantees.md#inputs) assumes that they do not. With no vote in between, nothing could tell the others of it either.

Two tests had been changed with those fixes.

- `test_a_follower_leaves_workers_that_reach_no_copy` is as strict as before. Only the way to its scene has changed. It no longer shows that half of a fleet takes
  files that most have not seen, which was the bug.
- The simulator's operator was less strict. It heeded the status of any batch, so it would have hidden a stream that waits for most machines although two are on its
  store. It now heeds only that of a first batch, which takes the place of the refusal that it heeded before.
