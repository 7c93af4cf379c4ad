# Some quantities and months are ordered as text

**State:** open. **Found by:** the third independent check of the inputs and clients.

**How it showed.** `max` took pandas' `9 days 02:00:00` for more than `10 days 01:00:00`. So it did with a ledger's `9.00 CR`, Excel's `'9` and the month `2026-9`.

**Cause.** `format/csv/looks.rs` takes them for words or codes, so their column is plain text, and raises no doubt.

**Not taken.** Adding them to the forms that it knows. Those, such as `9 days` and `9/2026`, also refuse `SELECT DISTINCT *` and `GROUP BY`, which are right today, and a refresh of such a run would pause.
`2026-9` is also a common way to number claims. A fix needs a doubt that refuses only an order.

**Test.** `tests/test_csv_guesses.py::test_nor_are_rarer_spellings_of_them` is expected to fail.

**Cost.** Such a column must be converted in a step before it is ordered.
