# A row of totals that one query left out counted in another

**State:** fixed, and open for the case under Left. **Found by:** the third independent check of the inputs and clients, and the review of the fix.

**How it showed.** `SELECT paid / (SELECT sum(paid) FROM t) FROM t WHERE id <> 'Total'` halved every share. A row without a label counted in a partitioned window, and inside `NOT EXISTS`.

**Cause.** A label was excused once any query named it. For a row without one, every `PARTITION BY` and every inner side of `EXISTS` passed for harmless.

**Fix.** No label is excused if some `sum`, `avg`, variance or `max` of fractions takes all rows of the input untested (`is_summed_whole` in `crates/sql/src/compile/texts.rs`). A row without a label is harmless
in a window or an `EXISTS` only if a key that it lacks, or the condition, keeps it from the other rows.

**Left.** A label is still excused if the other query has groups, a join, or a filter or `CASE` that the row passes, such as `paid > 0`. The compiler knows only the label of that row, so it cannot tell this from `region = 'n'`, which drops it.
Nor can it tell `max(paid)` of whole numbers from `max(year)`, which the row lacks. That, `count` and other aggregates are excused too.

**A regression.** For the same reason an untested aggregate of a column that the row leaves blank is refused, and fails the next batch of an upgraded stream. The query needs the filter too.
`test_a_column_that_the_total_leaves_blank_may_be_summed_whole` is expected to fail. The fix stays, as a halved share is worse. A survey that kept the row's filled columns would mend both.

**Not taken.** Demanding the label on every way to a result. That refuses sound workflows, and fails their streams.

**Test.** In `tests/test_csv_totals.py`: `test_a_total_that_is_left_out_only_on_one_way_is_refused`, `test_one_that_changes_no_answer_is_not`.
`test_a_filter_that_lets_a_total_pass_is_not_excused_by_another` is expected to fail.

**Cost.** An untested `sum` is also refused if the row of totals has no value in its column.
