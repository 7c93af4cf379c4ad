# N: The etcd of a local cluster never gave up a disk that it could not start from

**State:** fixed. **Against:** P23, P43.

**How it showed.** An independent check repeated H16 with a member that refuses browsers, as those of `baton up --etcd` do. It never
came back.

**Cause.** The launcher asks the etcd of its trial over plain HTTP, but such a member's port for peers speaks TLS. So no trial succeeded.

**Fix.** The trial runs without that certificate. Its etcd has no data and no quorum.

**Test.** `so_is_that_of_a_member_that_refuses_browsers` in `crates/catalog/tests/catalog/damage.rs`.

**Cost.** None known.
