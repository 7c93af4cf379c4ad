# A topic's partition goes back, and its mark does not

**State:** fixed.

**Found by.** An independent check.

**How it shows.** A broker comes back with an older copy of the topic's partition, and with the groups' offsets as they were. A version is missing, and all are called delivered.
An unclean election for that partition alone would do the same.

**Cause.** The mark is an offset of a group, which the brokers keep in another partition than the rows. Nothing compares the two.

**Fix.** A transaction also commits where each partition of the topics that it sent to has ended: the topic's id, the offset and the leader's epoch (`kafka/witnesses.rs`). Each look, and each transaction before its first message, compares those with the partitions.
Under the same leader that is one comparison of offsets. Under another, the brokers are asked where the old epoch has ended, which also finds a loss that other messages have filled up. A transaction during which a leader changes begins again, as the end that it would note may be from after a loss.

| option | verdict, by argument |
| --- | --- |
| Compare the ends alone | Another run or producer fills the gap. |
| Read the last message again | Compaction may have removed it, and a marker in its place looks the same. |
| All ends in the mark's metadata | 4,096 bytes hold a few hundred partitions. **Each is the group's offset in its own partition** instead. |
| Go back to an earlier version by itself | The other partitions have kept their rows of those versions, which would come twice. **Delivery waits,** and says how to set the mark. |

**Test.** `tests/destinations/test_histories.py::test_a_partition_of_rows_goes_back_and_that_of_the_marks_does_not`. It expected `redeliver` to mend this, which would have repeated what was left. It now follows the advice, and also covers a refilled partition and a restart without a loss.

An independent check then found that 3,000 partitions got no version, as their offsets passed the broker's limit for one batch. They now go 256 at a time (`test_the_offsets_of_many_partitions_do_not_fit_one_batch`).

**Cost.** One more client for each topic, four more round trips for a commit and two for a look, and an offset for each partition in each commit. Not timed. The ends count others' messages too, so a loss of only those, from before the run's last commit, makes it wait as well.
