# N: A step that makes long texts from short values pauses a run, by how its files are split

**State:** fixed. **Against:** P5, P48.

**How it showed.** A sink has `repeat('x', 10000) || id` for 40,000 numbers, on two workers with 512 MiB. From 40 files the run finishes.
From one it is paused with `too little room`. The workers stay within their budgets.

**Cause.** A lane can stop only between batches of its source, and holds all that it sends until then (`runtime/executor/lane.rs`). A large
file gives batches of 32,768 rows. [A batch that repeats long texts is cut](N-memory-operators-count-rows-and-not-bytes.md), but nothing in
a batch of numbers shows how much the step will make of it.

**Fix.** A run that sends texts or lists has one more plan to try before it is paused (`Fallback::Piecemeal`). In it a lane takes 256 rows
at a time, and small batches are not joined again after a filter or a join (`runtime/executor/piecemeal.rs`). A stage that explodes is
stopped by an estimate. Once it has sent 64 MiB, its bytes for each row are multiplied by all its rows, and held against the limit of a table.

**Test.** `tests/hostile/cases/evaluating/long_texts_from_one_file_of_numbers.yaml`, and
`test_long_texts_that_are_made_after_a_join_do_not_pause_a_run` in `tests/test_memory.py`. There
`test_values_that_are_too_large_together_pause_their_run` now also checks that a worker writes less than 1 GiB.

**Cost.** Such a run takes one more epoch to be paused. If it sends less than a table may have, which is eight times a worker's memory,
it may spill all of that first. A run that gets by with this plan keeps it, and is slow (not measured). The message that starts an epoch
has a new field. The plan needs room for what 256 rows make. The estimate
[at first took the first rows for typical](N-memory-the-first-rows-were-taken-for-typical.md).

**Attempts that failed.** The first fix cut batches to 1,024 rows, with no estimate. But what one whole batch makes is also how a run that
explodes is stopped before it fills the disk. Two runs that had been paused within 3 s wrote 3.2 to 4.5 GiB on each worker first, so it was
undone. The estimate at first counted a shared dictionary with each small batch, and stopped runs that fit. And the new plan at first kept
the work that the optimizer had moved, which halted a run that only lacked room.
