# N: A submission believed a store that most machines had left, while they were down

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Six machines shared a store, and ran a workflow over it. Four moved to a new one, and then went down. The two that were left took
a submission over the old store, which lacked a file.

**Cause.** Two machines were enough for the very files that an earlier vote had seen most machines share. Nothing told them that the others had moved since.

**Fix.** That shortcut is removed, with all that kept the outcomes of votes (`inputs/src/sightings.rs`). A submission over a folder needs more than half
of the machines that are neither drained nor forgotten. [A stream's later batches](N-inputs-an-old-store-while-most-are-down.md) cannot do without it.

**Test.** `tests/faults/test_majorities.py::test_a_store_that_most_have_left_does_not_give_an_input_while_those[are down]`, which fails without the fix.

Two tests demanded the shortcut, in a scene that the two machines cannot tell from this bug. They now demand the refusal, and one of them the right rows
once a third machine is back. Two tests of followers submit while the workers are cut in halves. There the first worker and the last now count as one machine,
so that a half has most machines. Their demands are unchanged. A test in `test_mounts.py` had a run taken while most machines were down, only so that calls to them
would have failed. It now has that submission refused.

**Cost.** While half of the machines or more are down or cut off, no new run over a folder is taken, until they are back or forgotten. The reason says so.
That was already so for new files. Runs that have been taken go on.

**Attempts that failed.** The outcomes of votes were kept in each worker's memory, and then in the catalog. Each form had a hole, as a move leaves no trace until the next vote.
