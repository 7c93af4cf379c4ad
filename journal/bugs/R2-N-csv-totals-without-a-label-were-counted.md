# A row of totals without a label was counted

**State:** no fault, as every record is a row. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the second and third independent checks of the inputs and clients, and the review of the first fix.

**How it showed.** The row of Excel's AutoSum, or pandas' `All`, doubled every sum.

**Cause.** A file was added up only if it had a word such as `Total`.

**Fix.** It is also added up if its last row is empty in a column that most rows fill, or is the only one to say `All`. That row is refused if it has
no other text than `100%`, `-` or `NULL`, and adds up. `crates/sql/src/compile/blank_rows.rs` follows its NULLs through the graph, and excuses it only if a filter, a join or
an aggregate drops it on every way to a sink or a state table. A filter of the input that is just `IS NULL` names the row, which is the way to keep it.

**Failed attempt.** Any test of the column excused the row, so a `LEFT JOIN`, a `CASE` or a `FILTER` let it be counted. Another blank in the column hid it.

**Test.** In `tests/test_csv_guesses.py`: `test_a_last_row_that_adds_up_needs_no_label`, `test_a_later_batch_that_would_be_misread_fails`,
`test_a_row_without_a_label_is_refused_until_it_is_left_out`, `test_a_row_without_a_label_can_be_left_out_in_many_ways`, `test_another_blank_does_not_hide_a_row_of_totals`.
In `tests/test_csv_totals.py`: `test_a_whole_share_a_dash_or_a_null_describes_no_claim`. `test_a_total_without_a_label_is_found_before_the_last_row` is expected to fail.

**Cost.** Such a file is read once more. A filter that cannot be worked out, such as a function of a `coalesce`, needs an `IS NOT NULL` beside it.

**Left.** A row without a label is not found above the data, above a footer, as a subtotal, or if it is blank only where most others are. No rule finds just those. The file
`region,paid / n,100 / n,150 / ,250 / s,70` is three claims with a subtotal, and their sum is 320. Byte for byte it is also four claims, of which one has no region, and their sum is 570.
To refuse both is bearable for the last row, which has one chance to add up. For any row the chances grow with the file: among fixed fees, a blank row of 100 after two of 50 is ordinary.
