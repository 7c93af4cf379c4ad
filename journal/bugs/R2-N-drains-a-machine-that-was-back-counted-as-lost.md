# A drain took a machine that was back for lost

**State:** fixed.

**Found by:** a run of the fault tests on an overloaded host.

**How it showed.** One of three machines was frozen for over 30 s. Right after it woke, a drain of another was refused: "add one first".

**Cause.** `Registry::find_staying` did not ask a worker whose calls had long been failing, so it went by the last of those.

**Fix.** Every member that has not left is asked. A long silence counts only if it lasts.

**Test.** `tests/faults/test_operator_orders.py::test_nor_on_a_frozen_one_until_it_wakes`, which shows it only on a slow host.

**Cost.** A refusal can take 2 s longer.
