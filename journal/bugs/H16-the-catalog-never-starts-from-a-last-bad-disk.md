# H16: The catalog never starts from one last bad disk

**State:** open. **Against:** P23, P43.

**How it showed.** If the catalog's last disk has damage that the launcher's inspection misses, the catalog never starts
again. All three members start after an outage. Two have empty disks, and the third has lost its `.snap` files. The
launcher rebuilds the cluster from that one, etcd exits at once ("failed to read WAL, cannot be repaired"), and that is
repeated for ever. The workers have every record, but every command fails with "no catalog quorum" until someone empties
the third disk by hand.

**Cause.** `decide` (crates/catalog/src/launcher/decide.rs) returns `Rebuild` whenever all others are empty, before it
looks at `exit`, and `must_yield` gives up a disk that crashes etcd only for a better one. `Disk::inspect` (disk/mod.rs)
looks at the log and the database one by one, and never at the snapshots. The cause comes from reading the code, and may
be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/the-catalog-never-starts-from-a-last-bad-disk.py`, which is expected to fail:
`scripts/known-bugs H16`. Default settings. The control is the same outage with damage that the inspection does find.
