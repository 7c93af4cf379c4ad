# N: A step that makes long texts from short values pauses a run, by how its files are split

**State:** open. **Against:** P5, P48.

**How it showed.** A sink has `repeat('x', 10000) || id` for 40,000 numbers, on two workers with 512 MiB. From 40 files the run finishes.
From one it is paused with `too little room`. The workers stay within their budgets.

**Cause.** A lane can stop only between batches of its source, and holds all that it sends until then (`runtime/executor/lane.rs`). A large
file gives batches of 32,768 rows. [A batch that repeats long texts is cut](N-memory-operators-count-rows-and-not-bytes.md), but nothing in
a batch of numbers shows how much the step will make of it.

**Until it is fixed.** Give the workers more memory, or split the file.

**Test.** `tests/hostile/cases/evaluating/long_texts_from_one_file_of_numbers.yaml` is expected to fail.

**Attempts.** None. A run that has lacked room could go on with smaller batches. But what one batch makes is also how a join that
explodes is stopped before it fills the disk, so that would need another bound first.
