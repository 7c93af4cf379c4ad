# N: A long list from a busy etcd was buried under its own copies

**State:** fixed. **Against:** P43.

**How it showed.** On a heavily loaded host, `a_member_catches_up_from_a_snapshot_and_the_cluster_restarts_from_one` failed once. A list
of 11,000 entries was not answered within 5 s, just after a restart, and a member's return took 18 s.

**Cause.** The failure was not reproduced, but three costs meet there. Since the fix of W51 such a list takes 0.34 s of etcd's processor
time, and not 0.20 s. A call without an answer sent a further copy every 400 ms, each as costly as the first. And the check of L15 read
pages of 64 records, for each of which etcd walks the rest of the range: 2.7 s for that catalog, against 0.5 s with pages of 2,048.

**Fix.** The wait for the next copy doubles with each copy that every member still holds. The check reads the small records in pages
of 2,048.

**Test.** `a_slow_member_is_not_buried_under_copies_of_one_request` in `crates/catalog/src/etcd/failover.rs`. The size of the pages has none.

**Cost.** A call whose copies are all lost tries again later than before, from its third copy with one member and its fifth with three.
The values are still read 64 at a time, so a pass still grows with the square of their number.
