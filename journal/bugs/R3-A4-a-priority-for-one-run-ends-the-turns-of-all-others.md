# A4: once one endless run has a priority, an ordinary run beside it never gives way, and a queued run waits for good

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** Once one of two endless runs had a priority, the other never gave way, and a third run stayed queued for good.

**Cause.** The scheduler picked the largest run to yield, and then dropped it for its priority.

**Fix.** It picks among those that may yield, unless the runs with priority alone leave no room. Room that is kept for a waiting run now allows for them too. [The reasons](../whatever-has-a-place-takes-turns.md).

**Test.** `crates/protocol/src/admission/tests/turns.rs`, with a generated test that every run gets its turn.

**Cost.** None known.
