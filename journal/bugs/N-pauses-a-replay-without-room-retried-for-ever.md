# N: A replay that ran out of memory was tried again for ever

**State:** fixed. **Against:** P21, P46.

**How it showed.** A finished run's files were lost, and its workers had less memory than when it ran. It began one epoch after
another, and its readers were told that it was being computed again.

**Cause.** A run that was stopped was never paused for room or halted, and a pause for room did not hold while a file was missing.

**Fix.** Such a replay is given up like [any other that fails](H27-a-finished-run-that-is-lost-never-says-so.md). It begins again
when there is [more room](H10-a-run-paused-for-room-ignores-returning-workers.md). One that was halted waits for `baton resume`.

**Test.** `tests/faults/test_pauses.py::test_a_replay_that_runs_out_of_memory_waits_for_more`

**Cost.** None known.
