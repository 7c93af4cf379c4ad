# H12: a large state table, under a raised `max_state_bytes`, takes a worker far past its memory budget

**State:** open. **Found by:** the round's opening check of the core.

**How it showed.** A state of 45 MiB took a worker with a budget of 256 MiB to 569, before the run was paused.

**Cause.** By reading: the state is gathered, encoded and put into `Open` markers in large steps, and the memory guard can stop a
run only between them.

**Fix.** None has been tried. Room for those copies should be claimed before they are made.

**Test.** `scripts/known-bugs H12` runs `tests/known_bugs/large_state.py`, which is expected to fail.
