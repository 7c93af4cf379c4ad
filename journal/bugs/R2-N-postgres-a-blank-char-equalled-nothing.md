# A `char(n)` equalled no padded text

**State:** fixed for constants, open for columns and patterns.

**Found by.** The second independent check of inputs and clients.

**How it showed.** `hold = ' '` found none of two rows, and a table did not join with its own export as CSV.

**Cause.** The column is read without its padding, but what it was compared with kept its own.

**Fix.** The column's type is followed through the workflow as a doubt is. A constant that is compared with it loses its trailing spaces, as in PostgreSQL.

**Attempts that failed.** Trimming both sides of every comparison [doubled rows](R2-N-postgres-a-char-join-doubled-rows.md).

**Test.** `tests/lake/test_passed_types.py::test_the_padding_of_a_char_counts_as_in_postgresql`. `test_a_char_equals_a_padded_value_that_is_no_constant` and `test_a_pattern_sees_the_padding_of_a_char` are expected to fail.

**Cost.** None.

**Left.** A padded `varchar` or a file's column keeps its spaces, so the join with the export needs `rtrim`. A column is plain text once it also has other texts or a padded constant, or goes round the loop as state. Patterns see the value without its padding. The pins of an earlier edition's run do not say that a column was a `char(n)`, so it compares texts to its end.
