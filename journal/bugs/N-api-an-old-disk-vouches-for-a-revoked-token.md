# N: Without a quorum, a worker with an old disk vouched for a revoked token

**State:** fixed. **Against:** P85.

**How it showed.** Two of three machines had a revocation. After a power cut one of them started from an old disk, and the other and the
catalog stayed down. The revoked token got the answers that need no catalog. These have no rows and no state.

**Cause.** [The canvass of revocations](N-api-a-revoked-token-reads-without-a-quorum.md) was content with all machines but one, whatever
they had started from. That is the mistake of L11.

**Fix.** As in [a recovery](../evidence-for-the-catalog.md), a machine may be absent only if all the others have caught up.

**Test.** `tests/faults/test_tokens.py::test_without_a_quorum_an_old_disk_does_not_vouch_for_a_revoked_token`.

**Cost.** In a secured fleet without a quorum, with one machine silent and another restarted, a status and the metrics are refused.
