# N: A second store is believed while most machines lack their mount

**State:** fixed. **Against:** P2, P58, P60, P62.

**How it showed.** Two of five machines shared a store that lacked a file. The other three were up, and their mount was missing. The two took a
submission over their store. With the mounts in place, the three outvote them. Two lagging copies gave a stream's batch in the same way.

**Cause.** Machines that see nothing of an input were left out of its vote, unless the asker remembered that most had shared another store.

**Fix.** The rule is turned round (`inputs/src/tally.rs`). A machine that sees nothing counts against every view, as one that is down does.
It is left out only in favour of a store that most machines have been seen to share. So to know less never lets more win.
[A later fix](N-inputs-an-old-store-while-most-are-up.md) has removed that exception too, as they may have left that store.

For a while the catalog kept which store that was. Now [a submission always needs most machines](N-inputs-a-submission-believed-an-old-store.md). A stream's store is part of its submission.

**Test.** In `tests/faults/test_majorities.py`: `test_a_second_store_does_not_give_an_input_while_most_machines_lack_their_mount` and the three after it.
Three older tests set their scene with a submission that half of the machines or more had never seen, which is this bug. The two on stray files, which are
now one, have all machines see the stream first. `test_a_store_is_not_taken_for_the_fleets_because_most_machines_lacked_their_mount_at_submission` now demands
the refusal. Two lines in the tests of `tally.rs` demanded the old rule.

**Cost.**

- Data that half of the machines or more have never had is refused, until they have it or are drained. The reason says so. Such data was never offered:
  [every worker must see the inputs](../../docs/operations.md).
- Where machines have copies of their own, or a stream has no store noted, batches wait while half of the machines or more lack their mount or are down.
- One message between workers is gone.

**Attempts that failed.** The first fix refused only a store other than the one that the asker remembered. Keeping that in the catalog would have covered restarts,
but no new input. With no earlier vote, every machine sees just what it would see if the two had the only, true store. So no rule can refuse the one and take the other.
