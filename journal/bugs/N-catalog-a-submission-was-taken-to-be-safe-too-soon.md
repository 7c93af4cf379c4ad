# N: A submission was taken to be safe in the catalog too soon

**State:** fixed. **Against:** P18.

**How it showed.** By reading [the removal of leftovers](attempts-room-in-the-catalog.md), and then in two tests. A worker that has a spare copy of a
submission sees to it that the catalog has it too, once after each start of either. In two cases it did nothing, and did not look again.
The run then had only its spare copies, and would have been lost with them.

- The catalog lacked the submission, and no spare copy could be read at that moment.
- One worker was about to remove pieces that no list named. Another put their list back, and died or met an error before it had renewed the pieces. The next attempt
  found all of them there. The first worker could then still remove them.

**Cause.** A failed read of the spare copy counted as success. And a submission counted as safe if it could be read, whatever the notices said of its pieces.

**Fix.** The worker tries again until it has read a spare copy. A submission in pieces always goes through the write, which renews the
pieces that a notice names, and otherwise only reads (`cluster/src/submissions.rs`).

**Test.** `test_a_submission_is_put_back_once_its_spare_copy_can_be_read_again` and
`test_pieces_that_a_frozen_worker_is_about_to_remove_are_renewed_though_none_is_missing`, in `tests/faults/test_large_submissions.py`. The second writes the
notice into etcd itself, and looks for new revisions. Both fail without the fix.

**Cost.** After a start, each holder reads its spare copy of a large submission and cuts it. The write of a large submission has one more call.

**Attempts that failed.** None.
