# Some rows of totals are still counted

**State:** open. **Found by:** the review of the fixes for CSV.

**How it showed.** The sum doubles if the label stands to the right of all amounts, or if a query compares another column
with the whole label.

**Cause.** Only numbers after a label are added up, and a whole label counts for any column.

**Fix.** None. Numbers before a label may be running numbers, of which 3 is the sum of 1 and 2. A row may have its label in
two columns, of which a query need name only one. Telling these apart was not tried.

**Test.** In `tests/test_csv_guesses.py`: `test_totals_are_refused_whichever_column_has_the_label`.

**Cost.** None.
