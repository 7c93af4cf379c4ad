# N: With `in_flight` above 256, a run got further ahead than promised

**State:** fixed. **Against:** P76.

**How it showed.** An independent check froze the catalog under a run with `in_flight: 600`. Version 52 was the last that was saved, and
version 652 was opened. The guarantees allow 256 ahead. No unsaved version was shown to anyone.

**Cause.** The loop waited at 256 unsaved versions or at `in_flight`, whichever was more. A workflow may set that to 1,024.

**Fix.** It waits at 256, whatever `in_flight` is. No version needs a later one to be open, and the answer does not depend on how many are.

**Test.** `a_large_in_flight_runs_no_further_ahead` in `crates/protocol/src/ledger.rs`.

**Cost.** With `in_flight` above 256, at most 256 iterations run at once. What that does to speed was not measured.

**Attempts that failed.** None.
