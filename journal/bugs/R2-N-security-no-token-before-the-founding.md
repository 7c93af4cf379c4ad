# A new fleet that lacked a worker gave no token to forget it with

**State:** fixed.

**Found by:** the review of the fix for S9.

**How it showed.** One of the `--bootstrap-expect` workers never started. `baton token` failed, so `baton forget` could not be run. `baton up --secure
--workers 1` left no admin's token.

**Cause.** A token had to name its cluster, which has no identity before it is founded.

**Fix.** While neither the catalog nor any worker there knows of a cluster, a token names only the catalog's term. It works only in the cluster that
is founded in that term.

**Test.** `tests/test_cluster_rights.py::test_a_fleet_is_founded_without_a_worker_that_never_starts`, and
`test_the_tokens_of_a_lone_worker_work_once_it_has_company`.

**Cost.** Such a token is refused if the catalog restarts before the founding, or if the disks turn out to be of an existing cluster. `baton token`
says so.
