# W51: A damaged etcd member served old versions

**State:** fixed. **Against:** P25, P26, P38.

**How it showed.** After one bad bit in the database of a running member, some workers showed a finished run as paused at version 1.

**Cause.** The bit was in the record that swaps compare. That member skipped every later swap of the key, and kept an old value
with a good checksum. Clients read only the value, and believed the first member that answered.

**Fix.** A client reads the value together with that record, and passes over a member whose answer shows damage. The member's
launcher finds the damage too, and replaces the database. See [damaged catalogs](../damaged-catalogs.md), which also names the
gap that is left: damage that makes a member skip a write and then vanishes is found only by the next comparison of the members.

**Test.** `a_member_that_has_skipped_a_write_does_not_serve_the_old_value` and
`a_member_that_has_skipped_a_write_is_replaced_even_if_no_damage_is_left` in `crates/catalog/tests/catalog/damage.rs`.

**Cost.** Every read of etcd fetches a second, small record for each key.
