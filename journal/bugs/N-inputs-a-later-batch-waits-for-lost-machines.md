# N: A stream's later batch can wait for machines that are lost, although two share its store

**State:** now the rule. **Against:** P24.

**Found by.** The last sweep of the simulator's seeds, at 8f4de524.

**How it showed.** In the seed 945368, two of four machines were lost for good. The other two had the same store. The run retried its third batch for the five minutes
that were watched, and said that most machines must compare it. It asked for `baton forget`. No row was lost or wrong.

**Cause.** Not traced. Two machines on the store of the submission should be enough for a later batch. This run was submitted while one machine was lost and a worker was cut off,
so it may never have come to trust that store. It is not known whether one of the fixes for stores caused this.

**Fix.** [Every batch of a plain folder needs most machines](../who-lists.md). `baton forget` of the lost workers ends the wait.

**Test.** That seed in `tests/test_open_seeds.py` passes once its operator has forgotten them. It will lose its history when the engine changes.

**Cost.** None.

**Attempts that failed.** None was made. It was found after the last change to the engine.
