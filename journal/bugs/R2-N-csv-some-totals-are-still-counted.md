# Some rows of totals are still counted

**State:** no fault, as every record is a row. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the review of the fixes for CSV.

**How it showed.** The sum doubles if the label stands to the right of all amounts, or if a query compares another column
with the whole label.

**Cause.** Only numbers after a label were added up, and a whole label counted wherever a query had it.

**Fix.** Numbers before a label count too, unless they are running numbers. In a later batch, or if the label is more than
`Total`, no other column may speak against them. A text counts only for the columns of the input that it is compared with,
for those that are joined to them, and for those in which the row has the same label (`sql/src/compile/texts.rs`).

**Test.** In `tests/test_csv_guesses.py`: `test_totals_are_refused_whichever_column_has_the_label`,
`test_a_label_that_is_not_compared_with_its_column_excuses_nothing`,
`test_totals_can_be_left_out_in_any_way_and_a_last_kind_is_none`, `test_a_join_leaves_out_the_totals_of_both_sides`.

**Cost.** Claims of the kind `Total` whose amounts happen to add up to all others' are refused until a query names that kind.
