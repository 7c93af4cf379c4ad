# A drain that begins right after two of five machines have died does not end

**State:** fixed.

**Found by** the review of the fix for H4.

**How it showed.** Two of five machines died, and seconds later a third was drained. That was accepted, and had not ended after 100 s.
Begun 40 s later, it took 2 s. Either way streams pause and submissions are refused for lack of reference machines, and the drain does not warn.

**Cause.** Each step waited for the other. The leaver could not get off the roster, as one of four machines needs three to confirm a write. And the dead
were not struck off, as `can_spare` wanted three machines that answer, and did not count one that drains.

**Fix.** A worker that drains counts until it is off the roster. The drain ends once the dead have been silent for 30 s.

That alone left a roster of two, as a later drain always had. If one of those died, the struck-off ones could not enrol, as the review of this fix found.
So while only two machines are left, `roster::wanted` names the struck-off ones again, and none is spare.

**Test.** In `tests/faults/test_operator_orders.py`: `test_a_drain_right_after_two_of_five_have_died_ends`,
`test_those_two_can_return_although_one_of_the_last_two_has_died` and, for the cost, `test_a_drain_that_leaves_two_of_three_up_leaves_a_fleet_of_three`.

**Cost.** With two machines up, a restart of the catalog waits until the dead return or are forgotten, as for a dead one of three. No roster can avoid both waits:
if one survivor can confirm a write without the other, and its disk then goes back, the two would open without that write.
Until then, two of four are also no majority of the reference machines, as the status says.
