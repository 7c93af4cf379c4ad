# C8: Memory is not counted for the indexes of joins

**State:** open. **Against:** P75, P77.

**How it showed.** Fifty joins with one state table of 14 MB, each by another key, kill a worker. Each join builds an
index of its own over the state table, with its own reordered copy of the rows, and each version does so again. None of
that is claimed, so the run is not paused. With --memory 512MiB, 20 such joins take a worker to 1.6 GiB, and 50 kill it.
Indexes also pile up across runs on a cached table: after 70 runs with different keys, idle workers with 512 MiB had
over 1 GiB each. The test does not cover that.

**Cause.** crates/operators/src/part.rs, `Part::index_unless`, keeps every index for as long as the part lives, and
`Part::bytes` is "without any index". `Join` (crates/operators/src/join/mod.rs) has no `held_bytes`, and
`Stored::loading_bytes` in crates/runtime/src/memory/spill_buffer.rs is 0 for a table that is in memory. The cause comes
from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/indexes-of-joins-are-not-claimed.py`, which is expected to fail: `scripts/known-bugs
C8`. Default settings hit it alike with more joins or a larger table.
