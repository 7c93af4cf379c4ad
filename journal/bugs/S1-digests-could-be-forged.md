# S1: Shared caches were keyed by a hash that can be forged

**State:** fixed. **Against:** P8, P86.

**How it showed.** An analyst ran a query with a constant that was made to collide with another's, and her run then took his
prepared table. A workflow with a forged comment made another's submission read a restricted folder.

**Cause.** Every name of shared work was XXH3, and nothing else was compared. That included the `compiled` and `planned`
caches of `submission/plans.rs`, which the review had only suspected.

**Fix.** All of them are BLAKE3, through one type that frames what it hashes. See [digests](../digests.md).

**Test.** `tests/test_caches.py::test_a_constant_that_is_made_to_collide_does_not_take_the_place_of_another` has the
collision. `tests/test_digests.py`, the tests of `crates/digest` and `a_block_is_known_by_128_bits_of_blake3` check
published answers of BLAKE3, the framing, and that only listed files use a weak hash.

**Cost.** BLAKE3 is slower than XXH3, and every block of an input is hashed when it is pinned and when it is read. The
list of an input's blocks is twice as long up to 16 GiB. The names of saved files and cache entries, and the places of
copies, have changed, so the format on disk and the protocol have.

The hash was not timed by itself. At commit c3446c1, which had it and many other fixes, `calibrate` on 20 million claims took
0.66 s against 0.62 s, and TPC queries took 15% more processor time, which bounds what it costs there.
[Later fixes cost more](../measurements.md#what-the-fixes-since-ae3bbdf-cost).
