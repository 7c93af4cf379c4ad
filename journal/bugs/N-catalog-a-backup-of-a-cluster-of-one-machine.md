# N: A backup from when the cluster had one machine is believed without the machines that joined it

**State:** open. **Against:** P22, P26, P27, P38, P49, P51, P52, P54, P85.

**How it showed.** A cluster has one machine, because it was founded so or the others were forgotten. Its disk and the catalog are
backed up. A second machine joins, and a cancel is acknowledged. The backup is restored while the second machine is away, and the
run goes on. The cancel is carried out when that machine returns, [with its saved versions](N-catalog-a-late-cancel-drops-saved-versions.md).
Until then the status and the list show that old version, a deleted run is back, and a revoked token is served.

**Cause.** No disk that the recovery can hear has the second machine's name. So it is whenever all the machines that have noted a
name lose it together with the catalog.

**Fix.** None is possible. What was restored is, to the last bit, a cluster of one machine after a power cut. To tell them apart,
such a cluster would have to wait after every restart, for a machine that it cannot name and that mostly does not exist.

**Test.** `tests/faults/test_forgetful_catalog.py::test_an_order_outlives_a_backup_from_when_the_cluster_had_one_machine`, which
is expected to fail.

**Attempts that failed.** To require two sponsors closes [the case of two machines](N-catalog-a-newcomer-known-to-one-disk.md), but
would keep a cluster of one from ever growing.
