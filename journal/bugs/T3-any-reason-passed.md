# T3: In an outage any reason passed, and the long scenes did not time their followers

**State:** fixed. **Against:** P29, P41, P45.

**How it showed.** The checkers took any phase but `running`, with any reason, for an honest answer in an outage. That hid
[O1](O1-waiting-runs-give-false-reasons-in-an-outage.md). `faults.ordeal` did not apply the bound of 5 s on a follower's wait.

**Fix.** `tests/faults/promises.py` and the simulator's `checks/pauses.rs` demand `paused`, with a reason that names the outage. A
run that a user has paused, or that has given up its workers to wait for a batch, may go on saying that. `faults.ordeal` applies
the bound.

**Test.** `test_an_outage_is_judged_until_its_mending_begins`, in `tests/faults/test_checker.py`, has the false reasons. The long
scenes have not been played with these checks yet.

**Cost.** None.
