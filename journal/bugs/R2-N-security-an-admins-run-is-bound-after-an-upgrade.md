# An admin's run from a rolling upgrade stops delivering

**State:** open.

**Found by:** the review of the fixes of the guards.

**How it showed.** An admin submitted a run over a delivered table to an upgraded worker. Once all were upgraded, its delivery waited for a `resume`.

**Cause.** An admin's run stores no groups, and nor does any of an earlier edition. [The fix for
those](R2-N-security-a-closed-run-went-on-delivering.md) takes both for an outsider's. It stays, as the leak was worse.

**Fix.** None has been tried.

**Test.** `tests/test_real_sources.py::test_no_restriction_binds_what_an_admin_submits_during_an_upgrade` is expected to fail.

**Cost.** None yet.
