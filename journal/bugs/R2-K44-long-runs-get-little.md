# K44: on an overloaded fleet the longest runs get little

**State:** no run starves; the rest is a matter of speed. **Found by:** a day on 400 workers. **Against:** P79.

**Memory.** One waiting run at a time has a promise, analysts get it in turns, and whoever is in its way must yield or is no longer counted.
`memory_is_never_overbooked_and_no_run_starves` and `brief_runs_that_keep_coming_do_not_keep_a_long_one_out` in `crates/protocol/src/admission/tests.rs` check that.

**Threads.** A fifth of each worker's time is shared equally among analysts, and each one's part among their runs, whatever their backlogs.
`the_least_backlog_goes_first_and_analysts_share_a_part_whatever_their_jobs_and_however_many_runs` in `crates/host/src/pool/queue.rs` checks that.

`tests/test_analysts.py` has queues and turns on real workers. The day on 400 was not played again.

**Cost.** None, as no code was changed.
