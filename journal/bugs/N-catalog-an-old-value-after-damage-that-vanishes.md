# N: A member can serve an old value after damage that has vanished

**State:** open. **Against:** P25, P26.

**How it showed.** One member of three misread the record that a swap compares, and so skipped a write that the others carried out.
The record then read correctly again. A client of the catalog that asked this member first was given the old value, after the new one
had been acknowledged. It was not followed through to a command's answer.

**Cause.** The old value and its revision agree and have good checksums, so [no check of one answer](../damaged-catalogs.md) can tell.
This lasts until the member's launcher next compares it with the others, which it does after a rest of 2 s, or up to 300 s if the
catalog is large. The member is then replaced, and the incarnation ends. This is what is left of W51.

**Fix.** None yet. No fix has been built, and none has been shown to be impossible. These were considered:

- A client could refuse an answer whose count of writes is lower than one that it has seen. That misses a client that has not seen the
  write, and any later write hides the difference.
- More frequent comparisons would shorten the time, and not end it.
- Every read could be confirmed by a second member: first read the revisions from one, then accept another's answer only if it is
  no older. That should close it, and is the fix to try. It doubles every read and changes how all of them fail over, so it needs the
  whole of the fault tests.

**Test.** `nor_does_it_serve_the_old_value_until_it_is_replaced` in `crates/catalog/tests/catalog/damage.rs`, which is expected to fail.
