# A stream's later batches raise no doubts about a type

**State:** open. **Found by:** the first independent check of the connectors.

**How it showed.** The first batch has the code `401.9`, so the column is `DOUBLE`. In a later one `250.1` and `250.10` are
one group.

**Cause.** Doubts are weighed against the workflow when it is compiled, and a later batch is only read.

**Fix.** None for types. Later batches are checked for decimal signs, totals and repeated headers. Two spellings may be in
different batches, so a full check needs evidence that is saved with each version. That was not tried. Declaring the column
avoids it.

**Test.** In `tests/test_csv_guesses.py`: `test_codes_that_first_differ_in_a_later_batch_are_not_merged`.

**Cost.** None.
