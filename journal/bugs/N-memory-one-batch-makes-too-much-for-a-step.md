# N: A step that makes long texts from short values pauses a run, by how its files are split

**State:** open. **Against:** P5, P48.

**How it showed.** A sink has `repeat('x', 10000) || id` for 40,000 numbers, on two workers with 512 MiB. From 40 files the run finishes.
From one it is paused with `too little room`. The workers stay within their budgets.

**Cause.** A lane can stop only between batches of its source, and holds all that it sends until then (`runtime/executor/lane.rs`). A large
file gives batches of 32,768 rows. [A batch that repeats long texts is cut](N-memory-operators-count-rows-and-not-bytes.md), but nothing in
a batch of numbers shows how much the step will make of it.

**Until it is fixed.** Give the workers more memory, or split the file.

**Test.** `tests/hostile/cases/evaluating/long_texts_from_one_file_of_numbers.yaml` is expected to fail.

**Attempts that failed.** After a run had lacked room, a stage that computes texts and has no join took 1,024 rows of its source at a time.
This case then finished with the right rows. But what one whole batch makes is also how a run that explodes is stopped before it fills the
disk. Two runs of `tests/test_memory.py` that are paused within 3 s, with nothing written, wrote 3.2 to 4.5 GiB on each worker first, and
took 19 and 26 s. That is worse than this bug, so it was undone. A fix needs another bound first, such as an estimate of the whole step from
its first piece. It must also cover a step that joins before it makes its texts, which is paused in the same way.
