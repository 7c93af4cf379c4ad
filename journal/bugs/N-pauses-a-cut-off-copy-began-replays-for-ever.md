# N: A copy on a worker that was cut off began replays for ever

**State:** fixed. **Against:** P21, P45.

**How it showed.** Every copy of a checkpoint is on a worker that reaches the catalog but no other machine, and an old batch has
changed. The other machines replayed the run every few seconds, in vain. It came with the fix of [H27](H27-a-finished-run-that-is-lost-never-says-so.md).

**Cause.** Any worker that found a copy lifted the pause, also one that only found its own.

**Fix.** A worker that reaches no second machine leaves that pause in place.

**Test.** The story `cut_off_copies`. It failed in 8 of 8 seeds before.

**Cost.** None known. Two machines
that are cut off together lift the pause, and can then run it.
