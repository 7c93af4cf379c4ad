# N: After an old backup, a deleted run could stay, and a run that no one had deleted could be lost

**State:** fixed. **Against:** P18, P52, P53.

**How it showed.** An independent check of [the fix for lost versions](N-catalog-saved-versions-lost-after-a-backup.md) tried three histories.
In each, a backup is believed while the machines that joined later are away, and then they return.

1. After the backup, a run was deleted and its id was submitted again. The deleted run stayed for good, and its successor came back paused,
   under a recovered id. That fix had caused this.
2. A run was unknown to the backup. Meanwhile its id was submitted, deleted and submitted again. The first run and its versions never returned.
3. A deleted run came back under a recovered id from a witness that had missed the delete. It stayed when the one with the tombstone returned.

**Cause.** Whether one run had followed another was guessed from their counts of orders, which say nothing once history has forked. And
a record that was put back counted as a new order of the present term, so no missed order could follow it.

**Fix.** A record names the last eight runs that had its id (`predecessors`). A returning run replaces one that it names, gives way to one
that names it, and is otherwise set aside. `Registry::put_back` leaves the term of the last order as it was.

**Test.** In `tests/faults/test_forgetful_catalog.py`, `test_a_run_that_followed_a_forgotten_delete_gets_its_id_back`,
`test_a_run_outlives_the_delete_of_another_that_had_taken_its_id` and `test_a_deleted_run_does_not_stay_under_its_recovered_id`.

**Cost.** A record has one more field, of up to eight digests. After eight deletes of one id, the counts of orders decided as before, which was [a bug](N-catalog-a-run-is-lost-to-nine-deletes-of-its-id.md).
