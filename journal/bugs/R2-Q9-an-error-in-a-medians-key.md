# Q9: an error in a dropped group's key fails every median

**State:** open in part. **Found by:** the round's opening check of SQL.

**How it showed.** `median(days) ... GROUP BY lines, amount / lines HAVING lines <> 0` failed, where `avg` did not.

**Cause.** A quantile is computed by a window, and an error in a window's key spoils all partitions.

**Fix.** A key that can fail is partitioned by its value or NULL, and by whether it has failed. That does not cover a key that is a column of an earlier query, and holds an error: the run still fails. To treat every key so would cost each median its shared exchange, until the optimizer removes the guard from plans that track no errors.

**Test.** `test_an_error_in_a_dropped_groups_key_spoils_no_other_median` in `tests/test_any_depth.py`, whose second case is expected to fail.

**Cost.** Such a median needs one more exchange.
