# A filter that missed a row of totals let it be counted

**State:** no fault, as every record is a row. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the review of the fixes for CSV.

**How it showed.** `diagnosis LIKE 'T%'` excused `Total` in `id`, and the sum doubled. So did `id <> 'Total'` for `TOTAL`.
`Grand Total (2 records)` was not found.

**Cause.** The fix for A13 held every text of the workflow against every label, as a pattern and without regard to capitals
or spaces.

**Fix.** A pattern for part of a label counts only for the columns that its operand is made from. Capitals and spaces count
where the operand is the column itself. `Grand` and `Sub` are passed over in a label.

**Test.** In `tests/test_csv_guesses.py`: `test_totals_that_a_filter_misses_are_refused`.

**Cost.** A query must spell the label as the file does.
