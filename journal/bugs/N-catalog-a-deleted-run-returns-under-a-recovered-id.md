# N: After an old backup, a deleted run can return under a recovered id

**State:** fixed. **Against:** P52, P53.

**How it showed.** [An independent check](attempts-returning-witnesses.md) found it by reading. A cluster of one machine is backed up, and two more
join. A run is deleted while one of its witnesses is away, and its id is submitted again. The backup is restored, and a third run takes the id.
When the two return, the deleted run is listed as `ID-recovered-...`. It is paused, and can be deleted again.

**Cause.** A witness keeps one record for each id, so the successor's has replaced the tombstone. The witness that missed the delete compares
its record only with that of the third run, which does not name it among its `predecessors`.

**Fix.** The successor does name it. So before a returning witness lets go of its record, it puts a tombstone under the recovered id of each
predecessor that the catalog's run does not name (`RunRecord::tombstones_unknown_to`). It does so also if the successor has saved nothing, and
does not return itself. That is safe, as a run is named as a predecessor only after a user has deleted it. The tombstone counts as that order, so it
deletes a run that has returned already, unless that has had an order since.

Until a witness of the delete is back, nothing tells the run from one that was never deleted. That is
[the old backup's own fault](N-catalog-a-backup-of-a-cluster-of-one-machine.md).

**Test.** `test_a_deleted_run_does_not_return_once_the_witnesses_of_its_delete_have_taken_its_successor` in
`tests/faults/test_forgetful_catalog.py`, in three orders of events.

**Cost.** Up to eight more tombstones for each run that is set aside.
