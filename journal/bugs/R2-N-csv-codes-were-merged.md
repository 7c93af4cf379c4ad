# Codes and partitions that differ by a zero were merged

**State:** fixed. **Found by:** the first independent check of the connectors.

**How it showed.** `250.1` and `250.10` were one group, and so were the partitions `model=1.1` and `model=1.10`.

**Cause.** A shorter spelling beside a padded one was doubted only in quotes.

**Fix.** It is also doubted in a partition's name, and wherever one number has two spellings. Of over 1,024 different numbers
that is assumed.

**Test.** In `tests/test_csv_guesses.py`: `test_codes_that_differ_by_a_zero_are_not_merged`,
`test_amounts_as_people_type_them_can_be_grouped`.

**Cost.** To be grouped, a long column with both `12` and `7.50` must be declared.
