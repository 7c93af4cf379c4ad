# A3: a query that is being read never gives its memory back when asked, so a run waits for minutes on an idle cluster

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** A run stayed queued for minutes behind a query that computed, or whose answer was read slowly. No status showed what it waited for.

**Cause.** A query kept a reservation, and never looked whether it was asked to yield.

**Fix.** A query gives way once while it computes. Once its answer is computed it gives back only its reservation, and the rows spill. The waiting run's reason says that it waits behind a query. [The reasons](../whatever-has-a-place-takes-turns.md).

**Test.** `tests/test_places.py`, and `crates/protocol/src/admission/tests/turns.rs`.

**Cost.** A query that gives way loses its work. The second time it keeps its place until its answer is computed, and is waited for during 300 s.
