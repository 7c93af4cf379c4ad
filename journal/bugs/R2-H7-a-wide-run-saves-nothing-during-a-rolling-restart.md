# H7: a run over the whole fleet, with slow iterations, saves nothing during a rolling restart

**State:** fixed. Workers of earlier releases are [turned away](../one-stop.md). **Found by:** the round's opening check of stalls.

**How it showed.** Iterations took 15 s, and machines were restarted one at a time. The run went on only after the last.

**Cause.** `prepare_to_stop` waits for a fixed time, and not for the next save. The next epoch takes every worker that is up, and
so loses one again.

**Fix.** A worker that stops or drains stays until each of its epochs that is at work has saved a version, for up to 25 s. If the
epoch is its run's 2nd, 4th, 8th... in a row without one, it stays for up to 5 minutes (`runtime/src/executor/departure.rs`). So a
run that will never save holds up few restarts. The worker goes by the run's record, whichever release coordinates.

**Test.** `test_a_worker_that_leaves_first_lets_its_epoch_save_a_version` in `tests/faults/test_standstills.py`.

**Cost.** A rolling restart takes about an iteration for each machine. An iteration that outlasts those 5 minutes, or the service
manager's patience, is still lost, and so is one whose worker is of an earlier release, which stops as it always did.

**Attempts that failed.** None. To prefer the workers that have restarted was rejected: at best half of the fleet then works for
half of the time, and the run may not fit there.
