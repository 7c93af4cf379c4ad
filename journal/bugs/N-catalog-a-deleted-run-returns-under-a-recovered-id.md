# N: After an old backup, a deleted run can return under a recovered id

**State:** open. **Against:** P52, P53.

**How it showed.** [An independent check](attempts-returning-witnesses.md) found it by reading. A cluster of one machine is backed up, and two more
join. A run is deleted while one of its witnesses is away, and its id is submitted again. The backup is restored, and a third run takes the id.
When the two return, the deleted run is listed as `ID-recovered-...`. It is paused, and can be deleted again.

**Cause.** A witness keeps one record for each id, so the successor's has replaced the tombstone. The witness that missed the delete compares
its record only with that of the third run, which does not name it among its `predecessors`.

**Fix.** None has been tried. The successor does name it, so whoever sets a run aside could also put a tombstone under the recovered id of each of
that run's predecessors.

**Test.** `test_a_deleted_run_does_not_return_once_the_witnesses_of_its_delete_have_taken_its_successor` in
`tests/faults/test_forgetful_catalog.py`, which is expected to fail.
