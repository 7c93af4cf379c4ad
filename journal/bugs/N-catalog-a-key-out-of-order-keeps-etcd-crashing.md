# N: A record that was out of order kept a lone etcd member crashing

**State:** fixed. **Against:** P23, P43.

**How it showed.** An independent check of H16 changed one bit of the number under which etcd files a record. The catalog could never
be listed again.

**Cause.** The inspection did not look at the order of the keys. etcd starts with such a file, and ends only when a read misses the
record. The crashes of a member that has had a quorum are not counted against its data.

**Fix.** The inspection checks the order of the history's keys, in leaves and branches.

**Test.** `a_record_that_is_out_of_order_does_not_keep_a_lone_member_crashing` in `crates/catalog/tests/catalog/damage.rs`.

**Cost.** None known.
