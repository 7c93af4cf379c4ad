# A4: a list in one column made thousands a fraction in another

**State:** fixed. **Found by:** the round's opening check of the connectors.

**How it showed.** A tab-separated file had the amounts `1,250`, `980` and `12,000`, and `1,2` in a column of texts. The sum
was 993.25, for 14,230.

**Cause.** Any one field of the first 1,000 rows set the decimal sign of the whole file.

**Fix.** No value's number depends on another value. One that is a number with only one sign is read with that. One such as
`1,250` is a fraction or is not read at all, and only its own column can allow that (`format/csv/signs.rs`). Other columns
can only forbid it. With tabs or bars a point is taken unless some column of numbers shows a comma. `sniff::decimals` is
gone.

**Test.** In `tests/test_csv_guesses.py`: `test_only_its_own_column_makes_thousands_a_fraction`,
`test_a_column_that_shows_its_sign_needs_no_option`.

**Cost.** A column in which every fraction looks like `1,250` needs `decimal`, even beside one with `12,5`.

**Not taken.** Letting only columns of numbers decide for the others: the lists `1,2` and `3,4` look like such a column.
