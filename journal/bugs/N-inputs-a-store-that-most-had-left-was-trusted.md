# N: Two machines trusted a store that most had been seen to leave

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Five machines had shared a store. Three restarted with newer copies of their own, and outvoted the other two in a
submission. When the three went down, the two took a submission over the old store, which lacked a file.

**Cause.** A vote's outcome is sent to all machines only if it is news. The asker had restarted and knew of no shared store, so it took
an outcome without one for no news. The two kept what they had noted before.

**Fix.** To an asker that knows of no earlier vote, any outcome is news (`inputs/src/sightings.rs`).
Since [a later fix](N-inputs-a-submission-believed-an-old-store.md), no earlier vote counts for a submission, and that file is gone.

**Test.** `tests/faults/test_majorities.py::test_two_machines_do_not_trust_a_store_that_most_have_been_seen_to_leave`.

**Cost.** Where machines have copies of their own, one more message to each, at the first vote on an input after a restart.

**Attempts that failed.** None.
