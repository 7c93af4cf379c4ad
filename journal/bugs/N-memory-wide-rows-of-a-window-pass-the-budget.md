# N: Wide rows in a window take a worker past its budget before the run is paused

**State:** fixed. **Against:** P75.

**How it showed.** A window orders 40,000 rows, from 40 files, by a key that is made from a text of 10 kB. Its 5,000 partitions are
interleaved. On two workers with 512 MiB [the run pauses](N-memory-files-decide-whether-a-window-pauses.md), but one worker had come to 751 MiB
by then, without its child processes. The promise allows 642. No worker died.

**Cause.** The keys of up to 16,384 rows were evaluated at once. A sort then copied them into a table of distinct texts, and out of it
again. `||` grew its result by doubling, without a check of memory, and only then found it too large.

**Fix.** The window [cuts its pieces by bytes](N-memory-files-decide-whether-a-window-pauses.md). Every sort compares long texts where they
lie (`operators/order/digits.rs`). `||` sizes its result first. The run finishes, and no worker takes over 230 MiB.

**Test.** `test_wide_keys_stay_within_the_budget_however_the_files_are_split` in `tests/test_memory.py`. It replaces a test of the same
query that allowed a pause.

**Cost.** Texts of over 256 bytes that repeat, and have no dictionary, are compared more often in a sort. Not measured.

**Attempts that failed.** None.
