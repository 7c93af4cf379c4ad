# N: A stream trusts its first store, although it has seen most machines leave it

**State:** fixed. **Against:** P2, P60.

**How it showed.** Six machines shared a store. Four moved to a new one, or to copies of their own, and gave the run its second batch from there. Then they
went down. The old store lagged. The two that were left on it decided the third batch, and the run finished without its rows.

**Cause.** Two machines on the store of a stream's submission were enough while the others were down, for the whole of the run. What later votes had shown
was forgotten.

**Fix.** A vote in which most machines give a batch from elsewhere ends that trust, for all streams of the run (`inputs/src/trust.rs`). The run's record keeps
this as `distrusts_stores`. It goes with every write, so it is saved no later than the batch's digest and its version, and the next coordinator knows it.

- A vote may be won by machines on both stores together. Then the others are heard too, for up to 2 s each (`have_most_left` in `inputs/src/pin.rs`).
- The quick step that needs no vote now compares stores as well as listings. A coordinator that is not on the trusted store skips it.
- A vote that was under way when the trust ended is held again.

A minority on other stores ends nothing, so one bad mount does not cost P24. Machines that go down before an epoch has heard them from their new store, and
has written that, are [still counted for the old one](N-inputs-an-old-store-while-most-are-down.md).

**Test.** In `tests/faults/test_majorities.py`, `test_a_stream_no_longer_trusts_its_store_once_most_have_given_a_batch_from_others`. All four cases gave the
wrong answer before. The test after it shows that two machines still go on after one bad mount.

**Cost.** After such a move the run needs most machines for every batch, also if they all move back. Each machine that is asked about a batch looks at one more
folder. While the fleet is split between stores, a slow machine can delay a batch by 2 s. The run's record has one more field.

**Attempts that failed.** None.
