# F7: a void amendment applied in a fork, whose `show` did not list it

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** A run was amended and cancelled. Its fork judged claims by the amended cutoff, and listed no amendment.

**Cause.** A fork took over its parent's next states with the amendments in them, but not the record of those.

**Fix.** It inherits them, and lists each as `PARENT/ID`. `--state` replaces them with their table.

**Test.** `tests/test_inheritance.py::test_a_fork_lists_the_amendments_in_the_states_that_it_takes_over`.

**Cost.** A copy of their rows.

**Not chosen.** Leaving void amendments out would make a fork's rows depend on whether its parent ended before or after it. With several versions in
flight, later states are already made from the amendment, so a failed stream could not be mended without its old batches.
