# N: The last plan took a stage's first rows for typical

**State:** fixed. **Against:** P5, P48, P77.

**How it showed.** On two workers with 512 MiB, a step made texts of 10 kB for the first 40,000 of 2,000,000 rows, and filtered out the rest.
From 1,000 files it finished. From one it was paused with `too little room`. In another run only the last tenth of the rows made huge
texts. It had written over 2 GiB when it was cancelled, where it used to be paused at once.

**Cause.** The [last plan that a run tries](N-memory-one-batch-makes-too-much-for-a-step.md) stopped a stage by an estimate: the mean size of
its rows so far, times all its rows. That was far too high in the first run, and far too low in the second.

**Fix.** The estimate is made anew from each 64 MiB, and no longer decides (`runtime/executor/piecemeal.rs`). If it is too high, the stage
drops its rows and only counts them. It keeps nothing, and ends no wave and no version. If the count passes the limit of a table, the run
lacks room. If not, the epoch ends as `Overestimated`, and that coordinator goes on without estimates.

**Test.** `test_a_run_whose_first_rows_alone_are_wide_is_not_taken_for_one_that_explodes`, and the case `later texts` of
`test_values_that_are_too_large_together_pause_their_run`, in `tests/test_memory.py`.

**Cost.** A run that explodes computes eight times a worker's memory before it is paused, though it writes none of that. A false alarm costs
one epoch. After one, only the limit of a table and the reserve on the disk stop that run, as in every other plan. The count is of all that
one stage sends on one worker, even to several tables. Two messages between workers have changed.

**Attempts that failed.** None.
