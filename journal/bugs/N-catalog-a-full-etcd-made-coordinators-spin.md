# N: A full etcd made coordinators spin

**State:** fixed. **Against:** none.

**How it showed.** An independent check raised etcd's alarm for its quota under one run. etcd then got about 150 writes a second, and put
each into its log before it refused it.

**Cause.** It came with [the fix that ends such a call at once](N-catalog-a-dead-member-hid-that-etcd-is-full.md). A coordinator repeats a
failed write, and rests only if it cannot read either. A full etcd can be read. The 5 s that the call used to take had been its only rest.

**Fix.** A refused write returns after half a second, for every caller (`catalog/src/checked.rs`).

**Test.** `test_a_refused_write_is_not_repeated_without_a_rest`, in `tests/faults/test_full_catalog.py`.

**Cost.** That half second.

**Attempts that failed.** None.
