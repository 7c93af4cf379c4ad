# N-api-a-revoked-admin-forgets-the-witnesses: A revoked admin could forget the workers that knew of the revocation

**State:** fixed. **Against:** P85, P18.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two of three workers had a revocation. The catalog was restored, and its recovery waited for those two. With the revoked
token, `baton forget` of both succeeded at the third, and so did a `delete` after it.

**Cause.** A recovery may be waiting for `forget`, so that went by the list of the one worker that was asked, whenever no fresh one could be had.

**Fix.** Without a fresh list, `forget` needs a term that has not recovered, and a token in the group `recovery-TERM`. The refusal gives the
command that makes one. Such a token is younger than the term, in which no revocation has been acknowledged. The token's date would not do:
a slow clock would let an old one in, and a fast one would keep every admin out.

**Test.** `tests/faults/test_tokens.py::test_a_revoked_admin_cannot_forget_the_witnesses_of_the_revocation`.
`test_a_revocation_outlives_the_catalog_and_the_worker_that_took_it` now follows the refusal's advice.

**Cost.** On a secured cluster, only someone with `tokens.key` can end a recovery's wait.

**Attempts that failed.** None.
