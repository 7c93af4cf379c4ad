# N: A restore of etcd with Baton's own token went unnoticed

**State:** fixed. **Against:** P49, P52.

**How it showed.** It was read in the code. A snapshot is restored with `--initial-cluster-token=baton`, and etcd is run on it once
by hand. The launcher's start can then arrive at the term of the restored stamp, and no worker learns that the catalog has gone back.

**Cause.** A restore counts Raft terms from 1 again, and with that token the cluster's id is the same too.

**Fix.** The launcher marks the data folders that it makes. Before it starts etcd from a folder without the mark, it moves the log
on by a random number of terms, of 48 bits.

**Test.** `crates/catalog/tests/catalog/restore.rs::so_is_one_that_gets_the_same_cluster_id`

**Cost.** None known. A restore that is copied into the launcher's own folder, beside its mark, and has Baton's token, is not covered.
