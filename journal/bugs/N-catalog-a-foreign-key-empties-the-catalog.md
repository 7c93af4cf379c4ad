# N: One key of someone else emptied a healthy catalog

**State:** fixed. **Against:** P23, P43.

**How it showed.** An independent check of L15 put `baton/health` into etcd. Within two seconds all three members had set their data
aside, and they founded a new cluster.

**Cause.** Every key under `baton/` had to have a checksum. The inspection at a start had always asked for that, and the fix of L15
made running members do so too.

**Fix.** Only the keys that Baton uses need one. Any other counts as damage only if its checksum fits one of Baton's keys, as it
does when the beginning of that key is damaged.

**Test.** `a_key_of_someone_else_is_no_damage` in `crates/catalog/tests/catalog/damage.rs`.

**Cost.** Damage to both the beginning and the rest of one key can pass for a foreign key. Clients still refuse the entry that it
belonged to. A write of someone else to Baton's own keys still counts as damage.
