# Q9: an error in a dropped group's key failed every median

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** `median(days) ... GROUP BY lines, amount / lines HAVING lines <> 0` failed, where `avg` did not.

**Cause.** A quantile is computed by a window, and an error in a window's key spoils all partitions.

**Fix.** Such a window is marked `is_of_groups`. The plan that tracks errors gives rows with an error for a key partitions of their own, as it does for `GROUP BY`.

**Test.** `test_an_error_in_a_dropped_groups_key_spoils_no_other_median` in `tests/test_any_depth.py`.

**Cost.** None.

**Attempts that failed.** The front end guarded each key that could fail. It cannot see that a column of an earlier query holds an error, and the guard cost an exchange.
