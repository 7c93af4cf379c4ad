# N: A wide table is broadcast, and pauses a run that fits

**State:** fixed. **Against:** P5, P48.

**How it showed.** 100,000 computed texts of 3 kB are joined with 3 million claims, on four workers with 512 MiB each.
The run paused with `too little room`. With `BATON_STRATEGY=shuffle` it finishes in its first epoch.

**Cause.** The planner found it cheapest to copy the table to every worker, where it did not fit. Each
[plainer plan](H31-hoisted-join-pauses-a-small-run.md) made the same choice.

**Fix.** A run that lacks room gets one more plan, `Fallback::Sharded`, which shards wherever it can. It is tried only if
it has fewer broadcasts, and last, since it sends all rows of a hot key to one worker.

**Test.** `test_a_table_that_is_too_large_for_each_worker_is_sharded` in `tests/hostile/test_fallback.py`.
The planner's choice is close there: with other names for the tables and columns it shards by itself.

**Cost.** A run that no plan fits may have a fourth further epoch before it pauses. That plan moves no work, so a run that
needs both its joins reordered and its tables sharded still pauses.
