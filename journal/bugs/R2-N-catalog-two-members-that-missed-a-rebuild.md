# Two catalog members that had missed a rebuild drew the others back, and writes were lost

**State:** fixed. **Against:** P23, P43, P123. **Found by:** the review of the fix for [R2-H1](R2-H1-a-restart-and-a-death-close-the-catalog.md), as a stall. Its logs also showed the loss.

**How it showed.** After a rebuild three of five members vote. Two of those froze, and the third rebuilt again with the other two. When the two
woke, they served a second etcd cluster. Clients believed neither of them. But a third member that restarted gave up its data to join them,
and the three then answered without the writes that had been acknowledged since the rebuild. Only the workers' copies brought those back. If the two
started from their disks, their term was the latest, and the others took themselves to have diverged. No disk was old or lost.

**Cause.** Nothing told a rebuilt cluster from the one that it had replaced. The launchers took any quorum of etcd's for the catalog.

**Fix.** Each rebuild begins a generation. The rebuilder starts only once enough members to rebuild from have noted its number, in
`etcd.generation`. Every later majority has one of those. A member that learns of a later generation stops its etcd, nobody joins it, and its log serves only to rebuild
from. The generation is the upper half of Raft's term, so neither elections nor clocks can put a replaced log first. A folder without the file is of generation 0.

**Attempts that failed** (none was built).

- *Never start from a log with too few voters.* The list of members in etcd's database lags behind its log, and members that wake do not start.
- *Order the clusters by the time of their rebuild.* If the rebuilder freezes before anybody joins it, the earlier cluster goes on, and is the one with the writes.

**Test.** `a_member_does_not_give_up_its_writes_to_join_two_that_missed_a_rebuild`, in `crates/catalog/tests/catalog/rebuilt.rs`.

**Cost.** A rebuild waits for one more round of reports. If the rebuilder dies, another rebuild follows where a plain start would have done. A member
of the release before knows no generations. If it has missed a rebuild and is needed for a majority, the catalog waits until it is upgraded or the absent return.
