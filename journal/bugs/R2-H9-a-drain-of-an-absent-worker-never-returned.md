# H9: a drain of a worker that had left never returned

**State:** fixed. **Found by:** the round's opening check of stalls.

**How it showed.** A worker was drained, stopped and forgotten. A second `baton drain` waited for ever, whatever its `--timeout`.
So did the drain of any dead worker.

**Cause.** Only the worker's own answer ended the wait.

**Fix.** The command fails once the worker has not answered for `--timeout`, and says what to do. It does not report success from
the catalog's entry: that may be of an earlier process, or of a worker that was forgotten in mid-drain, and success is leave to
empty the disk.

**Test.** `tests/faults/test_operator_orders.py`: `test_a_drain_of_a_worker_that_is_away_ends`.

**Cost.** If a worker is away for over 15 s in mid-drain, the command must be repeated, or be given a longer `--timeout`.
