# O4: A full etcd could not be read after an election

**State:** fixed. **Against:** P45.

**How it showed.** etcd had reached its quota, and its leader was restarted. From then on the status said `no catalog quorum`,
although two members never stopped. After 15 s the launchers gave up a sound disk, and rebuilt the cluster from another.

**Cause.** After each election the launchers write a new stamp, which a full etcd refuses. They took that for the lack of a quorum,
and clients waited for the stamp until their time was up.

**Fix.** A launcher whose stamp is refused for lack of space reports that it has a quorum, and which stamp it would have written. A client
that finds an old stamp in a full etcd asks that member's launcher, after each read. A launcher that has started from its disk overrules the
others by removing the stamp, which takes no room.

After a restart of the whole catalog the workers must write to it before it is believed. So a full etcd then still answers only with
`the catalog refuses to write: etcd's database is full`, which is the true reason.

**Test.** `crates/catalog/tests/catalog/full.rs` and `tests/faults/test_full_catalog.py`.

**Cost.** While etcd is full, workers also call a member's third port. If a firewall stops that, they give the same reason.
