# N: A worker that renewed its entry could write over a request to drain it

**State:** fixed. **Against:** P56.

**How it showed.** By reading. A worker reads its entry, finds that it must be written, as its machine's failures have changed, and writes
it. A request to drain that came between the two was lost, and the worker went on taking work.

**Cause.** The write was a compare-and-swap, but took `draining` from the earlier read.

**Fix.** `Member::in_place_of` keeps a request that was made of the same process.

**Test.** `only_a_new_process_ends_a_request_to_drain` in `crates/protocol/src/copies.rs`. The race itself has not been staged.

**Cost.** None.
