# L15: A rolling restart spread one etcd member's damage to all

**State:** fixed. **Against:** P23, P25.

**How it showed.** One bit was flipped in the leader's database, and the members were restarted one at a time. All three then
had the bad value, no run could be listed, and all delivery stopped.

**Cause.** A member that rejoined voted with whatever file it was sent, and nothing looked at the database of a running member.

**Fix.** A learner checks every record before it asks for its vote. A running member checks its own again and again, and gives
up a damaged database. The inspection at a start also finds a damaged count of a page's records, and a damaged beginning of a
key, which both hid records. See [damaged catalogs](../damaged-catalogs.md).

**Test.** `a_rolling_restart_does_not_spread_the_leaders_damage` and `a_database_that_would_hide_a_record_is_not_used` in
`crates/catalog/tests/catalog/damage.rs`.

**Cost.** A member's return takes one read of the whole catalog longer, and each member spends up to a tenth of its time on such
reads. If the leader is found damaged while another member is rejoining, the cluster is rebuilt from the third. That is a restart
of the catalog, and there is no quorum for some seconds. A record that someone else writes under one of Baton's own
keys counts as damage.
