# N: a drain left runs without a coordinator for seconds

**State:** fixed. **Found by:** the round's opening check of stalls, as a lead.

**How it showed.** After `drain` had returned, runs that the worker had coordinated said `running`, with no reason and no coordinator.

**Cause.** It stepped down and told nobody. The periodic search takes over a second, and longer in a large fleet.

**Fix.** A coordinator that steps down, for a drain or for its own failures, asks the run's other workers until one takes over.

**Test.** `a_coordinator_that_drains_finds_its_successor` in `crates/sim/tests/stories.rs`. Of 40 seeds, none had a successor within 0.9 s without the fix, and 39 with it.

**Cost.** None.

**Attempts that failed.** None.
