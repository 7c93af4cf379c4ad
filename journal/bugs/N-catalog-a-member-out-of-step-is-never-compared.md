# N: An etcd member that had skipped a write could serve the old value for good

**State:** fixed. **Against:** P25, P26, P38.

**How it showed.** An independent check of W51 made a member skip a write, took the damage away, and wrote nothing else. The member
still served the old value when the test gave up, after 90 s.

**Cause.** The members were compared at the revision of the one that asked. A member that skips a write stays at the revision before
it, at which all had the same records. Some seconds later the others have compacted that revision, and were left out of the comparison.

**Fix.** A member also reads the revision of the others between two reads of its own. If most lie outside, twice in a row, it has
carried out another number of writes, and is replaced. See [damaged catalogs](../damaged-catalogs.md).

**Test.** `so_is_one_that_has_skipped_the_last_write_of_all` in `crates/catalog/tests/catalog/damage.rs`.

**Cost.** A few small reads after each pass. Until the next pass the member may still serve the old value.
