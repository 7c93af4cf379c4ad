# N: A fleet that had drained most of its machines took no submission

**State:** fixed. **Against:** P43.

**How it showed.** `test_a_small_run_does_not_bear_silence_for_as_long_as_the_whole_fleet_would` in `tests/faults/test_large_fleet.py`
was refused, as "5000 of 5003 do not answer". It is also this fix's test.

**Cause.** It came with the fix of [a second shared store](N-inputs-a-second-shared-store.md), which demands most machines. Those that had
been drained and switched off were counted among them.

**Fix.** A machine that drains has no vote (`inputs/src/pin.rs`).

**Cost.** It no longer helps to make a majority either.
