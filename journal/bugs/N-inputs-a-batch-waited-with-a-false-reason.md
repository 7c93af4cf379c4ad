# N: A batch that too few machines saw waited with a false reason

**State:** fixed. **Against:** P45, P59.

**How it showed.** In three cases the status pointed away from the cause.

- A stream had moved to a new store, which three of five machines lacked. It said `waiting for _SUCCESS`, which every machine with a mount saw.
- One of two machines lacked its mount. It said `the data root is slow`.
- A batch had reached one of two copies. It said the same.

**Cause.** A view that led was always taken to wait for other copies, also if those could not make it win. A batch that only one machine saw was
looked for again and again within one call, which was then called slow.

**Fix.** If too many machines see nothing for any view to win, the reason asks whether the folder is mounted on them. `waiting for _SUCCESS` is
for a batch that other machines wait for (`inputs/src/tally.rs` and `pin.rs`).

**Test.** In `tests/faults/test_majorities.py`: `test_a_batch_that_waits_for_missing_mounts_says_so` and
`test_a_batch_that_has_reached_one_of_two_copies_is_said_to_be_waited_for`.

**Cost.** In the first two cases the run now retries, in new epochs, as it does for machines that are down.

**Attempts that failed.** None.
