# A doubt ended at another run's table

**State:** ended by a new rule: a run's output has only the types that it shows, and an enum in it is refused as at its source. The fix and the tests below are gone; see [one type system](../one-type-system.md).

**Found by.** The second independent check of inputs and clients.

**How it showed.** One run passed on amounts with an `#N/A`, or an enum. The next read its sink, and gave 9 as the greatest of 9 and 100.

**Cause.** A captured table of a run had no doubts.

**Fix.** The graph keeps the doubts that reach each sink and state table, and the capture takes them over. They do not refuse a cast, since the first run may have left the odd values out.

**Test.** `tests/lake/test_passed_types.py::test_what_one_run_may_not_order_the_next_may_not_either`.

**Cost.** The submission loads the other run's, and compiles it if it has doubts.

**Left.** None come from a workflow that this release refuses, and a run of an earlier edition gets none about files.
