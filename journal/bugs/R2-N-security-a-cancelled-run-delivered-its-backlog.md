# A cancelled run delivered its backlog to someone who had left the group

**State:** fixed.

**Found by:** a reading of the steps in `docs/security.md` for taking someone out of a group.

**How it showed.** A member's stream over restricted data saved versions while their database was away. An admin revoked their tokens and cancelled the
run, which is said to end its deliveries. When the database was back, all those versions arrived.

**Cause.** A cancelled run delivers what it has saved, and went by the groups that it was submitted with for good.

**Fix.** Those groups no longer count once the run is cancelled and its owner has been revoked since its submission (`frontend/src/rights.rs`). The
`cancel` then also takes back what a `resume` had waived. A run that no restriction binds delivers as before.

**Test.** `tests/test_real_sources.py::test_the_backlog_of_a_cancelled_run_waits_if_it_is_restricted_and_its_owner_is_revoked`.

**Cost.** An owner who is still in the group, with a new token, must `resume` such a run to get its last versions; the status says so. A page that is being
written at the `cancel` still arrives. A run that has ended cannot be cancelled, so its backlog is stopped by `delete --force`.
