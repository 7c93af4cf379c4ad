# N: A restore of etcd with Baton's own token went unnoticed

**State:** fixed. **Against:** P49, P52.

**How it showed.** It was read in the code. A snapshot is restored with `--initial-cluster-token=baton`, and etcd is run on it once
by hand. The launcher's start can then arrive at the term of the restored stamp, and no worker learns that the catalog has gone back.

**Cause.** A restore counts Raft terms from 1 again, and with that token the cluster's id is the same too.

**Fix.** A restored log begins with a snapshot of term 1, which no other has. Before the launcher first starts etcd from such a log,
it moves the log on by a random number of terms, of 48 bits.

**Test.** `crates/catalog/tests/catalog/restore.rs::so_is_one_that_gets_the_same_cluster_id`, and
`so_is_one_that_is_moved_into_the_launchers_own_folder`.

**Cost.** None known.

**Attempts that failed.** A file marked the folders that the launcher had made. A restore could be moved in beside it.
