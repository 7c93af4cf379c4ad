# N: A second store is believed at a submission while most machines lack their mount

**State:** open. **Against:** P2, P58, P62.

**How it showed.** Two of five machines shared a store that lacked a file. The other three were up, and their mount was missing. The two took a
submission over their store. With the mounts in place, the three outvote them.

**Cause.** At a submission, machines that see nothing of an input are left out, so that a missing mount costs nothing and data may be mounted on only a few.

**Fix.** Only in part. If an earlier vote has seen most machines share the input's folder, another folder needs most of all machines, whatever
they see (`inputs/src/tally.rs`). The refusal asks whether it is mounted. The bug is left where the asker knows of no such vote: the input is new,
machines have copies of their own, or the asker has restarted since. A stream that is submitted then has no store noted, so the same holds for its later batches.

**Test.** `tests/faults/test_majorities.py::test_a_second_store_does_not_give_an_input_while_most_machines_lack_their_mount`. Its case `False` is
expected to fail. The test after it shows that new files in the same folder are still taken.

**Cost.** If an input's folder, or its single file, is made anew while half of the machines or more see nothing there, submissions over it are refused. That
lasts until those have it or are drained, or the asker restarts.

**Attempts that failed.** None was made for the rest. With no earlier vote, every machine sees just what it would see if the two had the only, true store. So
any rule that refuses the one refuses the other, and `test_workers_that_restart_with_a_bad_mount_cost_only_time[empty-3]` demands that the other is taken.
What is left to try is to keep the outcomes of votes in the catalog, which would cover restarts, or to give up data that is mounted on no more than half of the machines.
