# A5: the files of one folder got different decimal signs

**State:** fixed. **Found by:** the round's opening check of the connectors; for streams and addresses, the first independent
check of the connectors.

**How it showed.** `2.500` in one file was 2.5, beside `1.250,50` in another. So it was in a stream's later batch. And
`192.168.100.200` between semicolons was a number.

**Cause.** Each file's sign was found alone, and nothing was kept of it.

**Fix.** A column's signs are gathered over all rows of all files, and stored in the snapshot. Later batches
(`format/csv/later.rs`) and refreshes (`format/kept.rs`) are held to them. They are in the metadata of its schema, because
the form of a snapshot in messages must stay. An address shows no sign, and is a number only in a column that shows one.

**Test.** In `tests/test_csv_guesses.py`: `test_only_its_own_column_makes_thousands_a_fraction`,
`test_a_later_batch_has_the_sign_of_the_first`, `test_a_later_batch_that_would_be_misread_fails`,
`test_addresses_and_lists_stay_text`.

**Cost.** A later batch without commas for delimiters has all its columns of numbers looked at. A stream that an earlier
release accepted has no stored signs, so each of its files is judged alone.
