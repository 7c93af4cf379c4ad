# A claim with a total loss was taken for a row of totals

**State:** fixed, as nothing looks for totals. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the review of the fixes for CSV.

**How it showed.** A stream failed at a batch in which one `Total loss` and one other claim had a rare flag, or whose last
and largest claim was of the kind `Total`.

**Cause.** The fix for A13 was content with any one column that adds up, or with a large last row.

**Fix.** Flags are no evidence. Nor are small counts or repeated amounts in a column that is mostly zero, unless the label is
bare and no column speaks against it. In a later batch, a last row among texts must equal the sum.

**Test.** In `tests/test_csv_guesses.py`: `test_a_rare_value_that_adds_up_by_chance_makes_no_total`,
`test_a_later_batch_may_end_with_a_total_loss`.

**Cost.** In a later batch with text ids, a row of totals that does not add up is counted, as in a42355aa.
