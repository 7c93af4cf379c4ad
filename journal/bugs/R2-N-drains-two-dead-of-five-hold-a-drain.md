# A drain that begins right after two of five machines have died does not end

**State:** fixed, and open for its cost.

**Found by** the review of the fix for H4.

**How it showed.** Two of five machines died, and seconds later a third was drained. That was accepted, and had not ended after 100 s.
Begun 40 s later, it took 2 s. Either way streams pause and submissions are refused for lack of reference machines, and the drain does not warn.

**Cause.** Each step waited for the other. The leaver could not get off the roster, as one of four machines needs three to confirm a write. And the dead
were not struck off, as `can_spare` wanted three machines that answer, and did not count one that drains.

**Fix.** A worker that drains counts until it is off the roster. The drain ends once the dead have been silent for 30 s.

**Test.** `tests/faults/test_operator_orders.py::test_a_drain_right_after_two_of_five_have_died_ends`.

**Cost.** The roster is left with two machines, as after a drain that begins later. If one of those dies, the struck-off ones cannot enrol until it
returns or is forgotten. The review of this fix found that, and `test_those_two_can_return_although_one_of_the_last_two_has_died` is expected to fail.
Until the dead return or are forgotten, two of four are no majority of the reference machines, as the status says.
