# A2: a run over 10 billion claims counts as brief, and is admitted before an earlier one with 1/35 of its work

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** A run over 10 billion claims was admitted before an earlier one with 1/35 of its work.

**Cause.** Its work was divided by the 5,000 workers that it would like, and not by the threads that there are. So it seemed to take under 3 s.

**Fix.** Only a `Capacity`, which is made of real workers, turns work into time, and "brief" is defined once (`admission/fit.rs`). [The reasons](../whatever-has-a-place-takes-turns.md).

**Test.** `crates/protocol/src/admission/tests.rs`: `a_giant_does_not_pass_a_shorter_run`, and the test before it.

**Cost.** On workers of several threads more runs count as brief. An endless run never does.
