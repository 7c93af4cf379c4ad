# A cluster on older disks could not revoke a token

**State:** fixed.

**Found by:** the first independent check of the guards.

**How it showed.** A cluster was copied, restarted twice, and reissued Ann's token. In the copy `baton revoke ann` succeeded, and her token went on working.
A revoked token also worked again after each half of a fleet had opened an empty catalog, and forgotten the other.

**Cause.** Since the fix for S9 a revocation's number begins with the count of terms. Numbers from two histories cannot be compared.

**Fix.** A token names the last revocation before it. If a fresh list has none as high, the token is from another history, and is refused.

**Test.** The last two in `tests/test_cluster_rights.py`.

**Cost.** In a copy, a name that the original has since revoked needs a new token. So may one whose token was made after a `revoke` that failed.
