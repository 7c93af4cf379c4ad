# N: Wide rows in a window take a worker past its budget before the run is paused

**State:** open. **Against:** P75.

**How it showed.** A window orders 40,000 rows, from 40 files, by a key that is made from a text of 10 kB. Its 5,000 partitions are
interleaved. On two workers with 512 MiB [the run pauses](N-memory-files-decide-whether-a-window-pauses.md), but one worker had come to 751 MiB
by then, without its child processes. The promise allows 642. No worker died.

**Cause.** Not looked for.

**Test.** `tests/test_memory.py::test_wide_rows_in_a_window_stay_within_the_budget` is expected to fail. It did in four runs
of four, at 744 to 756 MiB.

**Attempts.** None.
