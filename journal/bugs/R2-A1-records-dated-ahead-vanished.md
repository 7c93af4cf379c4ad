# R2-A1: Records dated ahead vanished at the start of a partition

**State:** fixed, but for the case under Cost, which is open.

**Found by** the round's opening check of the connectors.

**How it showed.** 50 of 100 claims, from an office whose clock was two hours ahead, were neither rows nor rejects.

**Cause.** A run finds its start by cutting a batch 0, which it throws away. A record dated ahead ends no batch, so that
one took them.

**Fix.** The records dated ahead that batch 0 ends with are left to batch 1.

A fork that has no cut to go on from had the same hole. It begins right after the last record that belongs to its
parent's batches.

**Test.** `tests/kafka/test_positions.py::test_records_dated_ahead_at_the_start_are_rejects_and_let_no_old_ones_in`,
`test_nor_do_they_vanish_where_a_fork_begins_in_a_new_topic`.

**Cost.** A record dated ahead is still passed over if, when the run finds its start, one dated before `from` is behind it and no ordinary
one is before that. It may have come after `from`, and the other one late. The topic has the same bytes if both are old.
`test_but_not_one_that_has_only_a_late_record_behind_it` is expected to fail.

**Attempts that failed.** To begin at the first record dated `from` or later, and have the reader leave out the old ones behind it. That
[lost late records](R2-N-kafka-late-records-behind-one-dated-ahead-vanished.md) and [failed sound runs](R2-N-kafka-an-old-record-dated-ahead-failed-every-run.md).
