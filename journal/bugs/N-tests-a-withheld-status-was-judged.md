# N: A test judged a status that said that it was not whole yet

**State:** fixed. **Against:** none.

**How it showed.** `test_a_witness_that_returns_with_an_order_brings_back_the_saved_versions_too` failed once on a busy host. Its message was not kept.
The logs end just after the record had been put back, rightly, at version 2. Forty more runs passed.

**Cause.** This is inferred. A worker that has been alone waits 0.1 s for a second machine to sync a record. Then its status has the record's count of
orders, but only the version that is on two disks, and a reason that says so. The test took the first status with that count for the outcome.

**Fix.** It takes the first that has the count and no such reason, and demands the same of it. Any earlier one with the count must say `paused`.

**Cost.** None.
