# C14: Memory is not counted for the argument of a window

**State:** open. **Against:** P75, P77.

**How it showed.** A window over one partition, whose argument has many terms, kills a worker although its rows fit
easily. `lag(<a score of 120 terms>, 1000) OVER (ORDER BY claim_id)` over three million claims. The rows take about 100
MB, and with a score of two terms the run finishes. With 120 terms the worker holds every term's column for the whole
partition at once, and is killed.

**Cause.** crates/operators/src/window/mod.rs, `WindowSpec::evaluate`, evaluates the arguments over a whole piece, which
is at least a partition. The budget of that evaluation (crates/columns/src/eval/budget.rs, with `most_bytes` in
column/width.rs) is 1 KiB for each row, whatever the worker has, and none of it is claimed. A join's key is evaluated in
the same way over its whole table (crates/operators/src/join/mod.rs, `Join::index`): the same score as a key took the
worker to 1.6 GiB. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-windows-argument-is-evaluated-for-the-whole-partition.py`, which is expected to
fail: `scripts/known-bugs C14`. Default settings hit it alike, as both the partition and this budget may grow with
--memory.
