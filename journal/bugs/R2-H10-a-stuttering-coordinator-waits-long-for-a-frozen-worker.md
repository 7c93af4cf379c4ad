# H10: a coordinator that is held up every second or so takes half a minute to give up a frozen worker

**State:** fixed. **Found by:** the round's opening check of the core.

**How it showed.** The coordinator was stopped for 0.6 s in every 1.6 s. Its run saved nothing for about 30 s, though three idle
workers were sound.

**Cause.** After a tick that took over 0.5 s, `FailureDetector::tick` forgets all suspicions, and giving up takes 1.5 s of them in
a row. The lease is still renewed.

**Fix.** A stall forgets nothing. It puts verdicts off for as long as it has lasted, and at most 1.5 s. A peer that has been quiet
for 4 s of this node's waking time is given up in any case.

**Test.** `test_a_coordinator_that_is_held_up_again_and_again_gives_up_a_frozen_worker` in `tests/faults/test_standstills.py`.

**Cost.** None.

**Attempts that failed.** A fixed half second after each stall was too short for a peer that wakes from the same long pause.
