# C14: Memory is not counted for the argument of a window

**State:** fixed. **Against:** P75, P77.

**How it showed.** A window over one partition, whose argument has many terms, kills a worker although its rows fit
easily. `lag(<a score of 120 terms>, 1000) OVER (ORDER BY claim_id)` over three million claims. The rows take about 100
MB, and with a score of two terms the run finishes. With 120 terms the worker holds every term's column for the whole
partition at once, and is killed.

**Cause.** crates/operators/src/window/mod.rs, `WindowSpec::evaluate`, evaluates the arguments over a whole piece, which
is at least a partition. The budget of that evaluation (crates/columns/src/eval/budget.rs, with `most_bytes` in
column/width.rs) is 1 KiB for each row, whatever the worker has, and none of it is claimed. A join's key is evaluated in
the same way over its whole table (crates/operators/src/join/mod.rs, `Join::index`): the same score as a key took the
worker to 1.6 GiB.

**Fix.** `Evaluator::evaluate` takes more than four batches of rows one batch at a time, so only the results exist for
all rows at once. That serves a window's arguments and keys, and a join's key. Both runs now finish. Results that do not
fit fall to [the general count of memory](../counting-memory.md).

**Test.** `tests/hostile/cases/memory/long_argument_of_a_window.yaml` and `long_key_of_a_join.yaml`.

**Cost.** The results are copied once more. Not measured.
