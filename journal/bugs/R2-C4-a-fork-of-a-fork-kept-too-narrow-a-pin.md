# R2-C4: A fork of a fork called a sound file damaged

**State:** fixed. **Against:** P14, P105, P160, P161.

**Found by** the round's opening check of the clients.

**How it showed.** A fork read one more column of one partition. Its own fork went back to both partitions, was accepted, and failed.

**Cause.** The input's scope decided whether a file was pinned again. But a file that was pruned kept an older pin than the scope said.

**Fix.** Each file's own pin decides (`File::unpin_if_too_narrow`). It lists all columns that it was made for, also those that the
file does not store. A fork pins its parent's columns along with its own, since a stream's scope goes on naming them.

**Test.** In `tests/test_pinned_columns.py`, `test_a_fork_of_a_fork_pins_the_new_column_in_a_file_that_was_pruned_between`.
`test_a_column_that_a_file_lacks_is_no_reason_to_pin_it_again` guards what already held.

**Cost.** A fork that pins a file again also digests the columns that only its parent reads.
