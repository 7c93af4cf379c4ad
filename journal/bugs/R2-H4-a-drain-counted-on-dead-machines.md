# H4: a drain counted on dead machines, and stopped every run

**State:** fixed. **Found by:** the round's opening check of stalls.

**How it showed.** One of four machines had long been dead, and two more were drained. The last drain was accepted and never
ended, and the run paused with one machine.

**Cause.** `Registry::find_staying` counted every member that was neither draining nor forgotten.

**Fix.** It counts only machines that have just said that they stay. If silent ones would make up the number, the client tries again
until its `--timeout`, and then names them. After 30 s of silence the drain is refused at once.

**Test.** `tests/faults/test_operator_orders.py`: `test_a_drain_does_not_count_on_a_machine_that_was_struck_off`,
`test_nor_on_a_dead_one_of_three` and `test_nor_on_a_frozen_one_until_it_wakes`.

**Cost.** A drain cannot begin through a worker that reaches fewer than two staying machines.

**Attempts that failed.** Leaving out only the long silent still counted on a machine for 30 s after its death. Two tests of
`test_evidence.py` and three stories had used that to get a drain that cannot end. In them the peer now fails after it has answered.
