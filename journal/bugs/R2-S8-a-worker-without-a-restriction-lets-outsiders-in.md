# S8: a worker without a restriction let outsiders in (K20)

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** One worker was restarted without `--restrict-data`. An outsider submitted there, and read the restricted rows there.

**Cause.** Restrictions were each worker's own options, and nothing compared them.

**Fix.** Each worker declares its restrictions in a mirrored key of its own, before it is ready. Every worker judges by those of all members, and
keeps links out of all their folders. They are refreshed together with the revocations, and a read during which they have changed is served again.
A restriction is lifted once every worker that had it has started without it, or has been drained or forgotten.

**Test.** The first two in `tests/test_cluster_rights.py`.

**Cost.** One more small read of the catalog beside each of the revocations. While workers differ, their restrictions must all be met, so a dead
worker's hold until it is forgotten; the log names it. A worker below feature level 13 declares nothing, and heeds only its own:
`test_a_restriction_holds_at_a_worker_of_an_earlier_release` is a strict xfail.

**Attempts that failed.** None was built. One list for the cluster would need a command to lift an entry. To turn away a worker whose options differ
would rule out changing them one machine at a time.

**Later.** Earlier workers no longer join, and [a restriction lasts until it is lifted](../lasting-restrictions.md).
