# Some quantities and months were ordered as text

**State:** no fault, as text is ordered as text. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the third independent check of the inputs and clients.

**How it showed.** `max` took pandas' `9 days 02:00:00` for more than `10 days 01:00:00`. So it did with a ledger's `9.00 CR`, Excel's `'9` and the month `2026-9`.

**Cause.** They were taken for words or codes, so their column raised no doubt.

**Fix.** `format/csv/measures.rs` gives them a doubt that refuses only an order, in runs of edition 4.

**Not taken.** Adding them to the forms of `looks.rs`, which also refuse `DISTINCT` and `GROUP BY`.

**Test.** In `tests/test_csv_guesses.py`: `test_nor_are_rarer_spellings_of_them` and `test_codes_that_resemble_them_can_be_ordered`.

**Cost.** Such a column must be converted, or declared `VARCHAR`, before it is ordered.

**Left.** The review found a regression: `SELECT DISTINCT ON (id) *` over such a column is refused. `test_a_measure_may_pass_through_distinct_on` is expected to fail. A stream whose first batch has only values of one length is not always caught.
