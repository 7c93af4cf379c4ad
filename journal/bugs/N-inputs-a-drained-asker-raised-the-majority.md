# N: A stream that a drained machine had taken could not go on with two machines

**State:** fixed. **Against:** P43, P59.

**How it showed.** Five machines shared a store, and a sixth, which had been drained, took the submission. When three went down, the stream waited for them. Taken
by any other machine, it goes on.

**Cause.** It came with [an earlier fix](N-inputs-the-asker-tipped-the-vote.md). The drained asker lost its vote, but still counted as one of the fleet. So the
three of five that decided were not most of six, and their store was not noted.

**Fix.** At a submission it is not counted at all (`inputs/src/pin.rs`).

**Test.** `tests/faults/test_majorities.py::test_a_stream_that_a_drained_machine_has_taken_goes_on_with_two_machines`.

**Cost.** None.

**Attempts that failed.** None.
