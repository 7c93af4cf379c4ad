# N: A `baton up` that was killed left nodes that `down` did not stop

**State:** fixed. **Against:** P81.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The terminal closed while `up` was starting workers. `down` left some of them running, and every later `up` failed, as their folders were in use.

**Cause.** Nodes were started first, and written to `cluster.json` afterwards.

**Fix.** A node does nothing until `up` has written it down, and ends if that never happens (`hold` in `cli/src/launch/parent.rs`).

**Test.** `tests/test_launcher.py::test_no_node_outlives_an_up_that_could_not_write_it_down`.

**Cost.** Nodes begin after that file's fsync, and no longer during it. It was not timed.

**Attempts that failed.** None.
