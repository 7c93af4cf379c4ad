# S2: A revoked token's waiting submissions still started runs

**State:** fixed. **Against:** P85.

**How it showed.** Submissions that waited for their dry runs were accepted and answered 14 s after `baton revoke` had
returned.

**Cause.** The revocations were checked only when a change arrived.

**Fix.** The `Worker` that a handler gets carries a check of its caller's token, against a fresh list and the token's expiry.
A submission, an order, a drain and a forget make it right before their write. The answer to a change is checked as that to a
read is, since a refused workflow's diagnostics name columns.

**Test.** `tests/test_security.py::test_a_submission_that_waits_is_neither_carried_out_nor_answered_after_a_revocation`.

**Cost.** One more read of the catalog for each change on a secured cluster.

**What remains.** The check and the write are two calls to the catalog, which has no transaction over two keys. A write that
has passed its check when a revocation is acknowledged still takes effect. It is then ordered before the revocation.
