# N: A window with wide sort keys pauses a run, by how its files are split

**State:** fixed. **Against:** P5, P45, P48.

**How it showed.** A window orders 40,000 rows by a key of 10 kB, which is made from a dictionary's text, on two workers with 512 MiB.
Each partition has one row. From 40 files the run finishes. From one it pauses with "its expressions give over 128 MiB for rows that it
needs at once", though no partition needs more than 10 kB. With 5,000 partitions whose rows are interleaved, it pauses either way.

**Cause.** This is what is left of [H32](H32-file-split-decides-whether-a-run-ends.md). `operators/src/window` evaluates the sort keys of a
whole piece at once. Pieces are cut by their number of rows, or where the batches that came in ended, and never by the size of the keys.

**Fix.** A piece of several partitions is halved if its keys, its arguments or its results are too large for one step. Only a single
partition is given more room. Pieces of wide rows have at most 16 MiB. [Other operators had the same fault](N-memory-operators-count-rows-and-not-bytes.md).

**Test.** `tests/hostile/cases/evaluating/wide_order_of_a_window.yaml`, and `test_wide_keys_stay_within_the_budget_however_the_files_are_split`
in `tests/test_memory.py`.

**Cost.** A piece that is halved may evaluate some of its values again. Other pieces are evaluated as before.

**Attempts that failed.** None.
