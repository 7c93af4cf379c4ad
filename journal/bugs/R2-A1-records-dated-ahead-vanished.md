# R2-A1: Records dated ahead vanished at the start of a partition

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** 50 of 100 claims, from an office whose clock was two hours ahead, were neither rows nor rejects.

**Cause.** A run finds its start by cutting a batch 0, which it throws away. A record dated ahead ends no batch, so that
one took them.

**Fix.** Batch 0 ends at the first record that is dated `from` or later, however far ahead. Such a record may be an old
one, so the reader of batch 1 leaves out the records dated before `from` that lie between it and the first ordinary one.

A fork that has no cut to go on from had the same hole. It begins right after the last record that belongs to its
parent's batches.

**Test.** `tests/kafka/test_positions.py::test_records_dated_ahead_at_the_start_are_rejects_and_let_no_old_ones_in`,
`test_nor_do_they_vanish_where_a_fork_begins_in_a_new_topic`.

**Cost.** As long as a topic keeps a record that is dated ahead, every new run meets it in its first batch, and needs
`rejects`.
