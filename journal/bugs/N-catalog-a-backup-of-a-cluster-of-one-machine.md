# N: A backup from when the cluster had one machine is believed without the machines that joined it

**State:** open. **Against:** P18, P22, P26, P27, P38, P49, P50, P51, P52, P53, P54, P55, P85.

**How it showed.** A cluster has one machine, because it was founded so or the others were forgotten. Its disk and the catalog are
backed up. A second machine joins, and a cancel is acknowledged. The backup is restored while the second machine is away, and the
run goes on. The cancel is carried out when that machine returns, [with its saved versions](N-catalog-a-late-cancel-drops-saved-versions.md).
Until then the status and the list show that old version, a deleted run is back, and a revoked token is served.

An independent check of commit 9795525 showed that some of the harm lasts. While the second machine is away, a restored run shows
version 0, its `epoch` goes back, and `results` gives no rows, also for a run that had been cancelled at version 2,266. That much
mends when the machine returns. Two things do not:

- **Saved versions are lost for good** if the user cancels the run meanwhile. A run that had shown version 9,806 stayed cancelled at 0.
- A run that was submitted after the backup is unknown. Submitted again under its id, it gets a new `uid`, and the old run, with
  what it had released, does not return.

**Cause.** No disk that the recovery can hear has the second machine's name. So it is whenever all the machines that have noted a
name lose it together with the catalog.

**Fix.** None is possible for the time in which the second machine is away. What was restored is, to the last bit, a cluster of one
machine after a power cut. To tell them apart, such a cluster would have to wait after every restart, for a machine that it cannot
name and that mostly does not exist.

For the versions that a cancel loses, a fix is left to try. To take the returning record's higher version was weighed, and not built.
It would raise a version after `cancel` has answered (P38, P51), also in the far commoner history in which the returning record holds
a commit that was never acknowledged, and nothing in the record tells the two apart yet. A witness could note in its record that its
version was shown. That has not been tried.

**Test.** In `tests/faults/test_forgetful_catalog.py`, `test_an_order_outlives_a_backup_from_when_the_cluster_had_one_machine` and
`test_saved_versions_outlive_a_cancel_that_is_given_while_the_second_machine_is_away`, which are expected to fail. The new `uid` has
no test of its own.

**Attempts that failed.** To require two sponsors closes [the case of two machines](N-catalog-a-newcomer-known-to-one-disk.md), but
would keep a cluster of one from ever growing.
