# A row of totals that one query left out counted in another

**State:** no fault, as every record is a row. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the third independent check of the inputs and clients, and the review of the first fix.

**How it showed.** `SELECT paid / (SELECT sum(paid) FROM t) FROM t WHERE id <> 'Total'` halved every share. A row without a label counted in a partitioned window, and inside `NOT EXISTS`.

**Cause.** A label was excused once any query named it, and the compiler knew nothing else of the row.

**Fix.** The survey hands on the row's fields, which are dropped before the run is stored. `crates/submission/src/totals/` follows the row through the graph: on every way to a result it must be dropped, skipped, or asked for by its label. A stream's later batches get the same test.

**Failed attempts.** Refusing only aggregates that take all rows untested missed filters that the row passes, groups and `count`, and refused sums of a column that the row leaves blank. Demanding the label on every way refuses sound workflows. The review found that the first form of this fix took `month >= '2024-02'` to ask for `Total 2024`, and let a row without a label make a group; `tests/test_bounds_of_guesses.py` has both.

**Test.** `tests/test_csv_totals.py`, above all `test_a_filter_that_lets_a_total_pass_is_not_excused_by_another` and `test_a_column_that_the_total_leaves_blank_may_be_summed_whole`.

**Cost.** A workflow that names the label is trusted not to have it as a key in a table without totals.

**Left.** The review found a regression: a row that is left out by `NOT IN`, `EXCEPT`, an anti join or a `FILTER` on `median` is refused, which fails an upgraded stream. Those tests in `tests/test_bounds_of_guesses.py` are expected to fail. The fix stays, as a doubled sum is worse.
