# O4: A full etcd cannot be read after an election

**State:** open. **Against:** P45.

**How it showed.** etcd had reached its quota, and its leader was restarted. From then on the status said `no catalog quorum`,
although two members never stopped. After 15 s the launchers gave up a sound disk, and rebuilt the cluster from another.

**Cause.** After each election the launchers write a new stamp, which a full etcd refuses. They took that for the lack of a quorum,
and clients waited for the stamp until their time was up.

**What is fixed.** The reason is the true one, and no disk is given up. A launcher whose stamp is refused for lack of space reports that it has a quorum. A client that waits for a stamp asks
whether etcd is full, and then fails with `the catalog refuses to write: etcd's database is full`.

**What is open.** Runs cannot be read between such an election and the moment at which there is room again. Without a stamp a client
cannot tell an election from a restart on old disks, and a full etcd takes no write that could carry one. Clients could ask the
launchers instead. But a member that has started from its disk overrules the others by writing a stamp, so that would need a second
way for the launchers to agree. It has not been tried.

**Test.** `crates/catalog/tests/catalog/full.rs` for what is fixed. `tests/faults/test_full_catalog.py` shows what is open, and is
expected to fail.

**Cost.** None known.
