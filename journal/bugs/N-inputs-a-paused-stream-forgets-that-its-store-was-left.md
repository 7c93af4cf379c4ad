# N: A paused stream forgets that most machines have left its store

**State:** fixed. **Against:** P2, P60.

**Found by.** A reading of [the fix for streams that run](N-inputs-a-stream-trusts-a-store-that-it-has-seen-left.md). It was then shown on processes.

**How it showed.** A run waited for its second batch, and had given its memory to another. Four of six machines moved to a new store, and their vote
on the batch sent the run back to the queue. They went down before its turn. The two on the old store, which lagged, then decided the batch, and the
run finished without its rows.

**Cause.** A paused run has no epoch. The worker that checks for its batch held the vote with a trust of its own, and threw that away
(`has_arrived` in `coordinator/src/streams.rs`).

**Fix.** That worker puts the loss of trust into the record, with the same write that ends the pause or leaves it standing. If another write gets
there first, this vote counts for nothing, as if [the machines had not been heard](N-inputs-an-old-store-while-most-are-down.md).

**Test.** In `tests/faults/test_majorities.py`, `test_a_stream_that_waits_without_its_memory_also_learns_that_most_have_left_its_store`. It gave the
wrong answer before. It takes 40 s, as a run keeps its memory for a turn of 30 s.

**Cost.** That of the earlier fix: after such a move the run needs most machines for every batch.

**Attempts that failed.** None.
