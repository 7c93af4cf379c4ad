# H7: a run over the whole fleet, with slow iterations, saves nothing during a rolling restart

**State:** open. **Found by:** the round's opening check of stalls.

**How it showed.** Iterations took 15 s, and machines were restarted one at a time. The run went on only after the last.

**Cause.** `prepare_to_stop` waits for a fixed time, and not for the next save. The next epoch takes every worker that is up, and
so loses one again.

**Fix.** None has been tried. A worker that stops should wait for a save, or new epochs should prefer those that have just
restarted.

**Test.** `scripts/known-bugs H7` runs `tests/known_bugs/rolling_restart.py`, which is expected to fail.
