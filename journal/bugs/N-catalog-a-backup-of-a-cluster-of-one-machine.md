# N: A backup from when the cluster had one machine is believed while the machines that joined it are away

**State:** fixed. **Against:** P22, P26, P27, P38, P49, P50, P51, P52, P53, P54, P55, P85.

**How it showed.** A cluster has one machine, because it was founded so or the others were forgotten. Its disk and the catalog are
backed up. A second machine joins, versions are saved, and a cancel is acknowledged. The backup is restored while the second machine
is away. Until that machine returns, the status and the list show what the backup holds: the run goes on from an old version and an
old `epoch`, a deleted run is back, a later run is unknown, and a revoked token is served.

[Saved versions come back](N-catalog-saved-versions-lost-after-a-backup.md), and so do [their files](N-catalog-a-recovered-run-lacks-files.md). But what users did meanwhile cannot
be made not to have happened. A run that was cancelled at the old version ends at the higher one, and an id that was submitted
again has had two runs.

**Cause.** No disk that the recovery can hear has the second machine's name. So it is whenever all the machines that have noted a
name lose it together with the catalog.

**Fix.** [It takes two machines to found a cluster](../two-machines-found-a-cluster.md), and no recovery does with fewer.

**Test.** `test_an_order_outlives_a_backup_from_when_the_cluster_had_one_machine` in `tests/faults/test_forgetful_catalog.py`.

**Cost.** One machine accepts no run, and after a restart of the catalog shows none.

**Attempts that failed.** To require two sponsors closes [the case of two machines](N-catalog-a-newcomer-known-to-one-disk.md), but
would keep a cluster of one from ever growing.
