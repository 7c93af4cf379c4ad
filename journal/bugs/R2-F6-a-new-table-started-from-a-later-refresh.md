# F6: a fork's new table started from rows that were written after the fork was accepted

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** A fork just before a refresh added a table whose `start` sums an input. It had 70, where the pinned input gave 5.

**Cause.** The fork's first epoch ended for the refresh before it had saved anything. The next ran the `start` again, over the refreshed input.

**Fix.** If a refresh comes first, a scratch run computes the new tables before the fork is accepted, and they are part of its first checkpoint.

**Test.** `tests/test_inheritance.py::test_a_new_table_starts_from_the_inputs_that_its_fork_has_pinned`.

**Cost.** In that case the command waits for the `start`, and is refused if that fails.

**Not chosen.** Making the refresh at once would give the fork's first version an input that is older than its batch.
