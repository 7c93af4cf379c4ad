# A run that was closed to its owner went on delivering to their database

**State:** fixed.

**Found by:** a second reading of the fix for S3.

**How it showed.** An outsider's run refreshed another run's sink, or read a stream. That data became restricted. The run closed to the outsider, but
its new rows still arrived in their table.

**Cause.** Rights were checked for requests, and delivery makes none.

**Fix.** A submission stores its client's groups. Before each page is delivered, they are held against the cluster's restrictions and all that the run
has read. If they fall short, delivery waits and says why. Earlier releases stored no groups, but only the restrictions that the submitter had met. Any other stops such a run.
So does one that has lost a group since it was first declared, which the catalog keeps for that (`cluster/src/restrictions.rs`).

**Test.** `tests/test_real_sources.py::test_a_run_delivers_only_what_its_submitter_may_read`. The next test is its control.
`test_an_earlier_run_stops_if_its_restriction_loses_a_group_after_the_upgrade` changes the groups.

**Cost.** One more read of the run's record for each page. If a restriction gets other groups, the runs of the old ones stop delivering until a `resume`.

In a run of an earlier release that holds for insiders and admins too, and for an old restriction that it met only through a lake's catalog.

**Left.** The review of this fix found that such a run goes on if a restriction that it has met gets other groups. That remains if they change
before or with the upgrade, or the restore. a42355aa and ab9d6347 stored neither the token's groups nor the restriction's, so their folders are the same
whether the groups change or not. Only stopping every such run at the upgrade would catch it. The control's case `audit` is a strict xfail.

**Later.** What was left is closed: [such a run counts as having read anything](../lasting-restrictions.md#runs-of-a42355aa), and delivers only after a `resume`.
