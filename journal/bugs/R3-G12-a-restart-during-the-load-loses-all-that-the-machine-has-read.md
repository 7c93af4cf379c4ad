# G12: a machine that gets SIGTERM during a load reads on for 25 s, hands nothing over, and is not used when it is back

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** One of 16 workers got SIGTERM 15 s into a load of 60 s. It read on until it exited, and all that it had read was fetched again. The run did not take it back, and on the day it shrank from 384 workers to 288.

**Cause.** Only a standby copied rows, and none began before the loop. A recovery stopped looking for workers once it had enough.

**Fix.** While a run loads, its coordinator has each split that a leaver finishes copied to a worker that stays. A run that has saved nothing takes all the workers that it can get in each epoch. In the check's scene 8 of the leaver's 80 row groups were fetched again. [The reasons](../copies-in-place-of-work.md#a-leaver-during-the-load).

**Test.** `tests/faults/test_copied_work.py::test_a_leaver_hands_its_finished_splits_over_while_the_run_loads`, and the simulator's story `thrift`.

**Cost.** The leaver's exit still ends the epoch. If the load ends first, a standby moves the same rows once more.
