# N: A member could serve an old value after damage that had vanished

**State:** fixed. **Against:** P25, P26.

**How it showed.** One member of three misread the record that a swap compares, and so skipped a write that the others carried out.
The record then read correctly again. A client of the catalog that asked this member first was given the old value, after the new one
had been acknowledged. Likewise, that member alone would carry out a swap from the old revision, and say that it had succeeded.

**Cause.** The old value and its revision agree and have good checksums, so [no check of one answer](../damaged-catalogs.md) can tell.
This lasted until the member's launcher next compared it with the others. It is what was left of W51.

**Fix.** A second member confirms every read and every swap (`catalog/src/etcd/confirm.rs`). A read takes the revisions from one member,
and the values from another, which must have had those same revisions after as many writes. If two disagree, the next pair is asked.
Any two members will do, so one of three may be down.

**Test.** `nor_does_it_serve_the_old_value_until_it_is_replaced` in `crates/catalog/tests/catalog/damage.rs`, and `dissent.rs` beside it.

**Cost.** Every read and every swap takes one more call to etcd, after the first. Not measured. A worker must reach two members, where one
with a quorum used to do. A client that was given fewer than three addresses confirms nothing.

**Attempts that failed.** To refuse an answer whose count of writes is lower than one that was seen is not enough, as any later write hides
the difference. To compare two present answers would starve a list of keys that keep changing. Neither was built.
