# A row of totals without a label was counted

**State:** open. **Found by:** the second independent check of the inputs and clients.

**How it showed.** The row of Excel's AutoSum, or pandas' `All`, doubled every sum.

**Cause.** A file was added up only if it had a word such as `Total`.

**Fix.** It is also added up if its last row is the only one to be empty, or to say `All`, in some column. That row is refused if it has
no other text and adds up, until a query tests that column in any way.

**Test.** In `tests/test_csv_guesses.py`: `test_a_last_row_that_adds_up_needs_no_label`, `test_a_later_batch_that_would_be_misread_fails`.

**Left.** The review of this fix found that a `LEFT JOIN`, a `CASE` or a `FILTER` on that column excuses the row without leaving it out, and that
another blank in the column hides it. Expected to fail: `test_a_row_without_a_label_is_refused_until_it_is_left_out`.

**Cost.** Such a file is read once more. Subtotals without a label are not found.
