# A13: a row of totals was counted unless the ids were numbers

**State:** fixed. **Found by:** the round's opening check of the connectors; for subtotals and other columns, the first
independent check of the connectors.

**How it showed.** The sum was 1,200 for 600 with ids such as `C-1001`, or with the label in the second column, and 1,800
with `Subtotal` beside `Total`. A repeated header counted as a row.

**Cause.** The label was looked for only as the one text of a first column of numbers.

**Fix.** Every field is looked at for a label, in later batches too. A file that has one is read again
(`format/csv/totals.rs`). Rows are totals if their numbers add up to those of the others, or if a bare label begins a row
among numbers, or begins the last row and that is not plainly too small. Each label must be named by a query. A repeated
header is treated alike.

**Test.** In `tests/test_csv_guesses.py`: `test_totals_are_refused_until_a_query_names_them`,
`test_each_label_must_be_named`, `test_a_row_that_is_only_called_total_counts`, `test_a_repeated_header_is_not_counted`,
`test_a_later_batch_that_would_be_misread_fails`.

**Cost.** A file with a value such as `Total loss` is read once more, on one thread. Declaring the column `VARCHAR` does not
excuse a row that adds up. A row of totals without any known word is not found.

**Not taken.** Going by the label alone, which refuses every file of claims with a total loss.
