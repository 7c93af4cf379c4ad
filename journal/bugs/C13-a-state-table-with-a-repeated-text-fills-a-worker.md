# C13: Memory is not counted for a state table with a repeated text

**State:** fixed. **Against:** P75, P77.

**How it showed.** `start` gave a million rows that share one text of 5,000 bytes. The run should have failed with "a large table
belongs under `carry`". Instead the coordinator wrote out 5 GB of text, and was killed. And a state within its `max_state_bytes`
paused for good, on any worker, if one batch of it repeated a text to over 256 MiB.

**Cause.** The whole table was turned into Arrow, batch by batch as it was stored, and encoded before its size was compared with the
limit. The claim went by the size at rest, in which a shared text counts once.

**Fix.** The table is encoded in pieces of 32 MiB, and only until it passes the limit (`runtime/src/executor/feedback.rs`). The claim
counts a text for each row that has it, up to that limit. A large table is encoded on a compute thread.

**Test.** `tests/test_read_back.py::test_a_state_that_repeats_a_text_is_held_to_its_own_limit_and_no_other`

**Cost.** The lengths of a state's texts are read twice more in each version. Not timed.
