# Attempts with workers that are frozen while the catalog goes back

An independent check of [the fix that ties a removal to its notice](N-catalog-a-frozen-worker-removed-a-later-runs-pieces.md), and of the other writes
to the catalog. All cases had real processes. After a removal or a submission, every worker lost its disk, and the run had to give its rows.

| what was assumed | cases | found |
| --- | --- | --- |
| a removal is harmless wherever it is frozen: before its notice, after it, or before the first piece, with an old or an empty etcd | 5 | nothing |
| the same if the backup has the notice, with the second run accepted before the restore or after it | 2 | nothing |
| the same with the embedded catalog | 4 | nothing, but these prove little: those that were tried without the fix passed too |
| an etcd that becomes full during a removal still removes the pieces and the notice | 1 | nothing |
| a submission that is frozen after its list of pieces ends up whole | 2 | nothing |
| a worker's note lands in the catalog to which it has given its records | 3 | [rows were lost](N-catalog-a-frozen-worker-checked-in-to-an-older-catalog.md); fixed |

**Only read.**

- A submission, its list and its figures are removed without a condition. But each submission has a digest of its own, and goes only once its delete is
  on two machines, or if its record was never written.
- The late removal of a note only makes old files wait, until its worker has written it again.
- A late watermark says what was true, and a late record has an earlier term.
- At its quota etcd takes no tombstone, so no delete can begin. That is as before, and is why new runs are refused at half of the quota.

## The copy of the promise checker

It differs from the original in two things. That for P76 [was checked before](attempts-three-late-fixes-and-five-changed-tests.md).

The other is that it knows the reason `is left out, as its disk does not answer`. The original failed every such status, although the handbook lists it.
Both were given the records of `fetching` and `wide` at 149804f, and differed only in those 47 statuses. The copy fails them if the record has no stall, names
other workers as stalled, or names too few.

It does not look at the name or the number if the host's disk has stalled, or if the record does not say which workers were stalled. The record of
`fetching` does not, so there it accepts any name. With the two names from the logs put in, that record passes.
