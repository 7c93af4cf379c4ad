# A fork was accepted although it needed more of a later refresh than was left

**State:** fixed.

**Found by:** a lead of the round's opening check, which was then tried on a42355aa.

**How it showed.** A fork widened a filter. A file that its parent's later refresh had pruned was gone, so the fork could never get past that refresh.

**Cause.** Only the pins of the fork's first version were checked.

**Fix.** A fork or preview that reads more than its parent checks each refresh that it inherits, and is refused with the advice to `--refresh`.

**Test.** `tests/test_inheritance.py::test_a_fork_is_refused_if_it_needs_more_of_a_later_refresh_than_is_left`.

**Cost.** Such a fork pins each of those refreshes twice.
