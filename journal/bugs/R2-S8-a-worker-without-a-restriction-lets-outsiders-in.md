# S8: a worker without a restriction lets outsiders in (K20)

**State:** open.

**Found by:** the round's opening check of security.

**How it showed.** One worker was restarted without `--restrict-data`. An outsider submitted there, and read the restricted rows there.

**Cause.** Restrictions are each worker's own options, and nothing compares them.

**Fix.** None has been attempted yet. Restrictions could be kept in the catalog as revocations are. Lifting one would then need a step of its own.

**Test.** `tests/test_open_leaks.py::test_a_restriction_holds_at_a_worker_that_was_started_without_it`, expected to fail.

**Cost.** None so far.
