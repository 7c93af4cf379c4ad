# N: A small budget counted as 512 MiB

**State:** open. **Against:** P75.

**How it showed.** A run that grows without end took a worker with `--memory 128MiB` to about 610 MiB.

**Cause.** The guard took any budget under 512 MiB for 512 MiB.

**Fix, in part.** A budget of 64 MiB or more is taken as it is (`runtime/memory/guard.rs`). Eight such runs on workers with 128 MiB
peaked at 236 to 265 MiB.

**What is left.** A budget under 64 MiB still counts as 512 MiB. An idle worker takes 46 MiB, and tests use such budgets to send
every row to disk. Also, a run that is being stopped can pass the promised 130 MiB by a few: two of the eight did, by 5 and 7.
That is not confined to small budgets: `max` of a shared text took a worker with 512 MiB to 646, which is 4 too many.

**Test.** `test_a_run_that_grows_without_end_is_stopped_at_a_small_budget` in `tests/test_memory.py`. Its case with 16 MiB is expected to fail.

**Cost.** On a worker with 64 to 512 MiB, a run whose operators need more than the budget and 96 MiB is now paused. It used to finish.
