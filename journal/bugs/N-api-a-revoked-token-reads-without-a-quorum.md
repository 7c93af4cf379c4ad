# N: Without a catalog quorum, a revoked token can still read a run's status

**State:** fixed. **Against:** P85.

**How it showed.** In the scene `secured` of [an independent check](../checking-the-promises.md), a revocation was acknowledged, and
the catalog then lost its quorum. 1.2 s after the acknowledgement, a worker gave the revoked token a run's status, with its owner,
phase and saved version. No state and no rows were given, and nothing was changed.

**Cause.** A revocation is acknowledged once the catalog and two machines have it. The other workers learn of it from the catalog.
Without a quorum they could not, and `with_fresh_list` in `api/src/guard.rs` let an old list do for an answer that needs no catalog.

**Fix.** An old list never does. Such a worker asks the others for their lists, and has every revocation once all machines but one have
answered (`Registry::canvass_revocations`). Otherwise it says only what is wrong with the catalog.

**Test.** `tests/test_security.py::test_without_a_quorum_a_revoked_token_is_told_nothing_of_a_run`, with none, two and four of five
workers dead.

**Cost.** Availability, in a secured fleet without a catalog quorum. If two machines are silent too, or the fleet has over 64 workers,
a status and the metrics are refused with "no quorum", where they used to be given. A worker that is alone cannot know whether a token
was revoked a moment before it was cut off, so both cannot be had.
