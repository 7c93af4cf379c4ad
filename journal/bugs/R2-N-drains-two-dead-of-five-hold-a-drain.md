# A drain that begins right after two of five machines have died does not end

**State:** open.

**Found by** the review of the fix for H4.

**How it showed.** Two of five machines died, and seconds later a third was drained. That was accepted, and had not ended after 100 s.
Begun 40 s later, it took 2 s. Either way streams pause and submissions are refused for lack of reference machines, and the drain does not warn.

**Cause.** Not confirmed. `Registry::find_staying` asks for two machines that stay, while the fleet needs `f + 2` until the dead are struck off.

**Fix.** None has been tried.

**Test.** `tests/faults/test_operator_orders.py::test_a_drain_right_after_two_of_five_have_died_ends_or_is_refused`, expected to fail.
