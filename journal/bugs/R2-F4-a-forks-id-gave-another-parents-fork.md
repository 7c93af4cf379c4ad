# F4: `fork --id` gave the fork of a deleted run that had the parent's id

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** `base` was forked, deleted and submitted again. The same `fork` command succeeded with the old fork, even with the new run's
`--uid`.

**Cause.** A repeated request was recognized by a digest that has only the parent's id.

**Fix.** A fork stores its parent's uid, and a request for another parent is refused. The client finds the uid first, so its retries mean the same
run. For a fork of a42355aa the times of submission decide.

**Test.** `tests/test_inheritance.py::test_a_forks_id_is_bound_to_its_very_parent`.

**Cost.** One request for a status, and one read of the catalog, for each fork.
