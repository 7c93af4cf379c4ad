# L10: After a lost answer, one command was carried out twice

**State:** fixed. **Against:** P50, P52.

**How it showed.** A connection lost its answer. One `delete` then also deleted the next run of that id, one `submit` started a
second run after a delete, and one `pause` undid a later `resume`.

**Cause.** A request quotes the count of its id's orders, which voids late copies. But the client read that count anew for each
attempt, as it could not tell whether the order that had changed it was its own. It did not look at the run's `uid` either.

**Fix.** Each command draws a random number, and the record keeps the numbers of its id's orders, across deletes too
(`protocol/src/orders.rs`). A worker that finds the number there answers without writing. The client quotes another count only
when a worker has found that the number is not there. The record keeps the first number and the last 32, and where that is too
few to tell, the command fails and is not tried again. An order also quotes the `uid` that it first found. A worker that has to
read the record again keeps to the run that it read first. The Python client checked the `uid` before it ran the command, which
left a gap, and now passes it as `--uid`. The console gives no orders.

**Test.** The first three tests of `tests/test_orders.py`, and
`a_command_is_invited_to_quote_a_new_count_only_while_the_record_would_show_it` in `protocol/src/record.rs`.

**Cost.** The record has a new field of up to 33 numbers, which changes the format on disk and the protocol. A request over plain
HTTP is protected only by what it quotes.
