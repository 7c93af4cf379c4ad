# Attempts to break the vote on inputs

An independent check aimed at `inputs/src/tally.rs`, `pin.rs`, `sightings.rs` and `inquiry.rs`. It asked of each case whether a fault, or the
choice of the worker that is asked, can change what a run reads.

| what was assumed | cases | what it found |
| --- | --- | --- |
| A machine that does not see a batch has no mount, and can be left out | 3 | [two of five decided](N-inputs-a-few-machines-decided-on-a-batch.md) |
| The store that wins at submission is the fleet's | 1 | the same |
| The asker is counted as the others are | 2 | [it was not, if it drained or could not look](N-inputs-the-asker-tipped-the-vote.md) |
| All machines learn that most have left a store | 1 | [not from an asker that had restarted](N-inputs-a-store-that-most-had-left-was-trusted.md) |
| Half of the machines are enough to find an input changed | 1 | [they failed a sound run](N-inputs-half-of-the-machines-failed-a-run.md) |
| An emptied catalog does not make two machines of five the whole fleet | 1 | nothing |

The shortcut in `batches.rs`, the confirmation of a provisional first batch, and the second pin of an input that is read by way of a `*` were only read.

Three things were seen by reading, and follow from what [guarantees.md](../../docs/guarantees.md#inputs) says and assumes. They were not changed.

- At a submission, machines that see nothing of an input are left out. If most lack their mount, the rest decide, as nothing tells that from data
  that is mounted on only a few.
- A machine that is frozen or cut off during a vote does not learn of its outcome. It goes on trusting the store that most were last seen to share.
- A copy that is made of hard links has the inodes and times of its store, and is taken for it.
