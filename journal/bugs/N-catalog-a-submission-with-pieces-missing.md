# N: The catalog could lack pieces of a large submission for good

**State:** fixed. **Against:** P18.

**How it showed.** By reading [the sharing of pieces](O3-every-run-keeps-megabytes-in-etcd.md), and then in two tests. The spare copies still served
the run, but it would not have outlived the loss of its replicas' disks.

**Cause.** A delete removed pieces, and then put back those that a new submission had just counted on. If it died or lost the catalog
between the two, they were gone. And a worker that puts a submission back took the list of pieces as proof that they were all there.

**Fix.** A delete posts which pieces it means to remove, reads their revisions, and only then reads the lists. A submission writes its list, and
then gives each posted piece a new revision. So nothing is ever put back. A worker with a spare copy now checks the whole submission.

**Test.** `crates/cluster/src/pieces/tests.rs`, and `test_a_submission_that_was_put_back_only_in_part_is_completed` in
`tests/faults/test_large_submissions.py`.

**Cost.** A few more calls for a large submission and for its delete. The pieces of a delete that has died stay, and are written anew by each
submission that has them. After each start of its own or of the catalog, a worker with a spare copy reads that whole submission once. Not measured.
