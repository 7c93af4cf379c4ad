# N: A sink's row of over 1 GiB asked for more memory

**State:** fixed. **Against:** P45.

**How it showed.** A row with 36 texts of 31 MB paused its run with `too little room`, and "It goes on when its workers have more memory".
No memory would do, as [no message holds more than 1 GiB](H18-a-wide-back-edge-can-never-be-saved.md).

**Cause.** That limit was reported as a lack of room.

**Fix.** The run is `halted`, and its reason has the size and the limit. The same goes for the sample by which a sink is sorted.
The answer to a fetch is still a lack of room, so that the run goes on with another plan. That has
since been [reproduced, and holds](attempts-large-messages.md).

**Test.** `tests/test_read_back.py::test_a_row_of_over_1_gib_names_the_limit_and_asks_for_no_memory`

**Cost.** A run whose sample is too large no longer tries again by itself when it gets more workers.
