# N: a pro-rata amount was a cent short

**State:** fixed. **Found by:** the second independent check of SQL, models and forks.

**How it showed.** `round(premium / 12 * 6, 2)` was a cent below both peers for 9% of amounts, and `floor(128.00 / 12 * 12)` was 127.

**Cause.** A quotient or an `avg` of decimals was cut at its last place, so it was never too high.

**Fix.** Both are rounded, halves away from zero, as in PostgreSQL. A quotient is computed with one more place, in 256 bits unless its types promise that 128 will do.

**Test.** Near the end of `tests/peers/expressions/numbers.sql`, and `test_a_mean_of_decimals_is_rounded_as_their_quotient_is` in `tests/test_any_depth.py`.

**Cost.** More quotients take 256 bits. A run that sums 80 million quotients of a `DECIMAL(14,2)` [took 217 ms for 166](../what-the-fixes-cost.md#with-the-fixes-since-ab9d6347), 1.31 times as long as with a42355aa. Every run of an earlier release with such a quotient or `avg` is paused.

**Left.** PostgreSQL rounds at another place, often the 16th. Where the repeating digits differ, as in sevenths, a product can fall on the other side of a tie.
That is no fault: no decimal holds a seventh, and the two peers disagree with each other.

**Attempts that failed.** The first rounded only the means of wide sums, so the last digit depended on the plan. `tests/editions` showed it. Both paths share one division.
