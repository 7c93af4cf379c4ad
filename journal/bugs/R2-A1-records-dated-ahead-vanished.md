# R2-A1: Records dated ahead vanished at the start of a partition

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** 50 of 100 claims, from an office whose clock was two hours ahead, were neither rows nor rejects.

**Cause.** A run finds its start by cutting a batch 0, which it throws away. A record dated ahead ends no batch, so that
one took them.

**Fix.** The search for the start passes over only records that are dated before `from`. The first slice begins at the first that is dated ahead, and its
`after` says up to where the old ones among them are left out. A fork that has no cut to go on from begins in the same way.

**Test.** In `tests/kafka/test_positions.py`, `test_in_any_order_each_record_from_the_start_on_is_one_row_or_one_reject`,
`test_but_not_one_that_has_only_a_late_record_behind_it` and `test_nor_do_they_vanish_where_a_fork_begins_in_a_new_topic`.

**Cost.** Nothing says when such a record came, so every new run lists it for as long as the brokers keep it, and a worker fetches all that is behind it.
A fork without a cut lists it even if its parent has. Such a first batch waits until a rolling upgrade has ended.

A run without `rejects` fails for it, unless a record that is over an hour older than `from` came after it. It then
[counts as older than `from`](R2-N-kafka-an-old-record-dated-ahead-failed-every-run.md).

**Attempts that failed.** To have the reader tell the old records by their dates alone [lost late ones](R2-N-kafka-late-records-behind-one-dated-ahead-vanished.md).
To keep only those that batch 0 ends with lost all that had one late record behind them.

**Since then.** That code has given way to [a fixed start](../kafka-starts-and-dates.md), and the test is `test_in_any_order_each_record_from_the_start_on_is_one_row`.
