# An admin's run from a rolling upgrade stops delivering

**State:** fixed.

**Found by:** the review of the fixes of the guards.

**How it showed.** An admin submitted a run over a delivered table to an upgraded worker. Once all were upgraded, its delivery waited for a `resume`.

**Cause.** An admin's run stores no groups, and nor does any of an earlier edition. [The fix for
those](R2-N-security-a-closed-run-went-on-delivering.md) takes both for an outsider's.

**Fix.** The edition no longer decides. An admin's submission has the field `groups` with no value, and one of an earlier release lacks the field,
so they are read as different things (`submission/src/sources.rs`). That also holds for those that are stored, and for an admin's fork of an earlier run.

**Test.** `tests/test_real_sources.py::test_no_restriction_binds_what_an_admin_submits_during_an_upgrade`.

**Cost.** None.

**Later.** Workers of those releases no longer join, so its test is gone.
