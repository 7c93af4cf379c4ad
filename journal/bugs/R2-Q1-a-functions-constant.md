# Q1: a function that gives a constant flagged other rows

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** `risk >= cutoff()` flagged 200 claims, and its expansion 300.

**Cause.** Each such call was disguised, so that it is not taken for a column's position. The rules for constants did not know the disguise.

**Fix.** Only a call that is itself a key of `GROUP BY`, `ORDER BY` or `DISTINCT ON` is disguised.

**Test.** `tests/test_any_depth.py`.

**Cost.** A run of an earlier release that may have it is paused.
