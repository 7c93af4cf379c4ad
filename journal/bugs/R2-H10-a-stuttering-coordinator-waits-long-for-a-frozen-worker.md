# H10: a coordinator that is held up every second or so takes half a minute to give up a frozen worker

**State:** open. **Found by:** the round's opening check of the core.

**How it showed.** The coordinator was stopped for 0.6 s in every 1.6 s. Its run saved nothing for about 30 s, though three idle
workers were sound.

**Cause.** After a tick that took over 0.5 s, `FailureDetector::tick` forgets all suspicions, and giving up takes 1.5 s of them in
a row. The lease is still renewed.

**Fix.** None has been tried. A late tick should take off only the time that was lost.

**Test.** `scripts/known-bugs H10` runs `tests/known_bugs/stuttering_coordinator.py`, which is expected to fail.
