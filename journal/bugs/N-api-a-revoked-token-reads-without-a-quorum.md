# N: Without a catalog quorum, a revoked token can still read a run's status

**State:** open. **Against:** P85.

**How it showed.** In the scene `secured` of [an independent check](../checking-the-promises.md), a revocation was acknowledged, and
the catalog then lost its quorum. 1.2 s after the acknowledgement, a worker gave the revoked token a run's status, with its owner,
phase and saved version. No state and no rows were given, and nothing was changed. docs/security.md admits this, but the promise does not.

**Cause.** A revocation is acknowledged once the catalog and two machines have it. The other workers learn of it from the catalog,
when they are next asked something, or within a minute. Without a quorum they cannot, and `with_fresh_list` in `api/src/guard.rs`
then lets an old list do for an answer that needs no catalog, so that analysts are still told why their runs have paused (P42).
That lasts as long as the quorum is lost.

**Fix.** None yet. No fix has been built, and none has been shown to be impossible. These were considered:

- A worker that cannot reach the catalog could ask its peers for their lists. That leaves a worker that is cut off from the witnesses too.
- A worker whose list is stale could say only that there is no quorum, and nothing of any run. That should close it, and is the fix to
  try. In a secured fleet it costs the status that the last machine gives (P39) while there is no quorum.

**Test.** `tests/test_security.py::test_without_a_quorum_a_revoked_token_is_told_nothing_of_a_run`, which is expected to fail.
