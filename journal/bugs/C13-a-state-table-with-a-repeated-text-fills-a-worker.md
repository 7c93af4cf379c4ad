# C13: Memory is not counted for a state table with a repeated text

**State:** open. **Against:** P75, P77.

**How it showed.** A state table that is far over `max_state_bytes` kills the coordinator before it is refused. `start`
gives a million rows that share one text of 5,000 bytes. The run should fail with "a large table belongs under `carry`".
Instead the coordinator writes out 5 GB of text, and is killed.

**Cause.** crates/runtime/src/executor/feedback.rs, `collect_state`, converts the whole table to Arrow and encodes it
before it compares the size with the limit. Its claim, `encoding_bytes`, goes by the size at rest, in which a constant
or a dictionary's text counts once, and not by `Batch::written_bytes`. The cause comes from reading the code, and may be
incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-state-table-with-a-repeated-text-fills-a-worker.py`, which is expected to fail:
`scripts/known-bugs C13`. Default settings hit it alike, with more rows.
