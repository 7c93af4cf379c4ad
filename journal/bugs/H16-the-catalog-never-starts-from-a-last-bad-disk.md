# H16: The catalog never started from one last bad disk

**State:** fixed. **Against:** P23, P43.

**How it showed.** Two members had empty disks, and the third had lost its `.snap` files. The launcher rebuilt the cluster from
that one, etcd exited at once, and that was repeated for ever.

**Cause.** The inspection cannot find everything that etcd refuses, and a disk that crashed etcd was given up only for a better one.

**Fix.** After five crashes in a row, the launcher tries etcd on an empty folder of the same disk, with the same ports. If that
runs, and the data crashes etcd once more, the data is set aside like any damaged data. So a full disk or a port that is taken costs no
data. See [damaged catalogs](../damaged-catalogs.md).

**Test.** `the_last_disk_is_given_up_if_etcd_cannot_start_from_it` in `crates/catalog/tests/catalog/damage.rs`, and beside it
`the_last_disk_is_kept_if_etcd_cannot_start_for_another_reason`.

**Cost.** None known.
