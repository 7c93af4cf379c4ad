# A1: three medium runs that only wait for the store keep a fourth in the queue, though it is warm and the fleet is idle

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** Three medium runs that only waited for the store kept a fourth in the queue, though it was warm and the fleet was idle.

**Cause.** Admission limited the number of wide runs by their widths, whatever they were doing.

**Fix.** That limit is gone, and narrowing with it. A run waits only for memory. [The reasons](../whatever-has-a-place-takes-turns.md).

**Test.** `crates/protocol/src/admission/tests.rs`: `wide_runs_keep_their_width_and_wait_only_for_memory`.

**Cost.** Only memory now bounds how many wide runs go at once.
