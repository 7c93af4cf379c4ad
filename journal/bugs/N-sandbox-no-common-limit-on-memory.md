# N: Sandboxes had no common limit on memory

**State:** fixed. **Against:** P75, P77.

**How it showed.** It was found by reading. Each sandbox has a limit, of up to 512 MiB and more, but one that has given
way to another run keeps its memory. So their sum grew with the number of runs and requests.

**Cause.** Nothing looked at more than one sandbox.

**Fix.** While several have jobs, the thread that starts them reads their sizes every 20 ms
(`crates/sandbox/src/total.rs`). If together they pass half of the worker's budget, or 512 MiB if that is more, the
youngest large ones are killed. The oldest large one is spared, so some job always ends. A killed call waits for room
and [is tried again](N-sandbox-the-common-limit-blames-the-machine.md).

**Test.** `the_younger_of_two_that_do_not_fit_together_is_killed` in `crates/sandbox/tests/sandbox.rs`.

**Cost.** Work that was killed is done again. The sizes come from `/proc`, so there is no common limit on other systems
than Linux.

**Attempts that failed.** Setting each job's limit aside beforehand was not tried, as an ordinary job takes a hundredth
of its limit, and a small worker would have had one sandbox at a time.
