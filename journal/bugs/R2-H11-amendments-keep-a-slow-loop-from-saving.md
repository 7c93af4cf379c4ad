# H11: a loop that is amended more often than it iterates saves nothing, while it says `running`

**State:** fixed. **Found by:** the round's opening check of the core.

**How it showed.** A state table was amended twice a second for 45 s. Each amendment was acknowledged, and no version was saved.

**Cause.** Each amendment outdates the epoch (`Lease::is_outdated_by`), and the next epoch begins the same iteration again.

**Fix.** An amendment outdates only what has read its version, so an epoch saves the iterations before that, and then ends. Once
three amendments of a table have had an iteration begin again, further ones take the first version that it does not read
(`RunRecord::version_to_amend`). That is not done while the run is paused or waits for its batch.

**Test.** `test_a_loop_that_is_amended_more_often_than_it_iterates_ends_with_the_right_rows` in `tests/faults/test_standstills.py`.

**Cost.** Such an amendment holds one version later, as the command says.

**Attempts that failed.** None. To have the command wait was rejected, as an iteration may take hours.
