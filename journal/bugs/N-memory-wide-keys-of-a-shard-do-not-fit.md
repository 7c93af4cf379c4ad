# N: Wide keys of a window or a join pause a run, for the window by how its files are split

**State:** fixed. **Against:** P5, P48.

**How it showed.** 40,000 rows have keys of 10 kB, `terms || id`, on two workers with 512 MiB. `count(*) OVER (PARTITION BY terms || id)`
finishes from one file, and is paused with `too little room` from 40, although each partition has one row. A join on those keys is paused
either way. The workers stay within their budgets.

**Cause.** A window holds all rows of its shard, and a copy of each distinct key. Neither can be spilled, and the shards are chosen before
anyone knows how wide the keys are. From one file `terms` is read as a dictionary, so the rows take little. From a small file it is read
as plain text (`connectors/src/format/parquet/group.rs`), and each row gets its own copy when it is sent. A join evaluates the keys of a
whole shard at once, and those may take only half of a thread's memory.

**Fix.** The [last plan that a run tries](N-memory-one-batch-makes-too-much-for-a-step.md) has 64 shards on each worker, and copies no table
that can be sharded. The shards wait on disk, and each thread works on one at a time.

**Test.** `test_wide_keys_that_are_all_different_do_not_pause_a_run` in `tests/test_memory.py`, from one file and from 40.
`tests/hostile/cases/memory/join_of_spilled_long_texts.yaml` used to be paused, and now finishes within the same limit of memory.

**Cost.** As for that plan. What the run has prepared is made again, as its shards are others. A run is still paused if one of those 64
shards does not fit, such as one with a huge partition.

**Attempts that failed.** At first prepared texts still got a shared dictionary. Each small batch held a copy of it while it grew, which
came to 288 MiB, and the join was paused in one run of about 30. Without that it also finishes with 256 MiB.
