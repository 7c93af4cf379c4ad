# N-api-any-path-ending-in-forget: Any change whose path ended in `/forget` did without a fresh list of revocations

**State:** fixed. **Against:** P85.

**How it showed.** By reading. `DELETE /v1/runs/forget` went on although the revocations could not be refreshed.

**Cause.** The exception for `baton forget`, which a recovery of the catalog may be waiting for, went by the end of the path.

**Fix.** It goes by the matched route. The delete is also checked again before its write (see
[S2](S2-a-revoked-token-still-started-runs.md)).

**Test.** `only_forgetting_a_worker_does_without_a_fresh_list` in `api/src/guard.rs`. It was not reproduced on a cluster.

**Cost.** None known.
