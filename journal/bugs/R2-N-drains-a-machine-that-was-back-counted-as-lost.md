# A drain took a machine that was back for lost

**State:** fixed.

**Found by:** a run of the fault tests on an overloaded host.

**How it showed.** One of three machines was frozen for over 30 s. Right after it woke, a drain of another was refused: "add one first".

**Cause.** `Registry::find_staying` did not ask a worker whose calls had long been failing, so it went by the last of those.
And `can_spare` asked the silent worker too. If it woke just then, it was the third machine that let itself be struck off. The story below found that.

**Fix.** Every member that has not left is asked. A long silence counts only if it lasts. `can_spare` leaves out those that are to be struck off.

**Test.** `a_drain_counts_on_a_machine_that_has_just_woken` in `crates/sim/tests/stories.rs`: 9 of 12 seeds failed without both fixes, and 8 of 40 without the second. Also
`tests/faults/test_operator_orders.py::test_nor_on_a_frozen_one_until_it_wakes`, which shows it only on a slow host.

**Cost.** A refusal can take 2 s longer.
