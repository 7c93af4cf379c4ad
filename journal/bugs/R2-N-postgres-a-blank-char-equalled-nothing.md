# A `char(n)` equalled no padded text

**State:** fixed, and open for patterns.

**Found by.** The second independent check of inputs and clients.

**How it showed.** `hold = ' '` found none of two rows, and a table did not join with its own export as CSV.

**Cause.** The column is read without its padding, but what it was compared with kept its own.

**Fix.** The column's type is followed through the workflow as a doubt is. Both sides of a comparison with it lose their trailing spaces, as a constant or a `varchar` does in PostgreSQL. To fail at a padded text, as at another spelling of a `uuid`, would have stopped sound joins.

**Test.** `tests/lake/test_passed_types.py::test_the_padding_of_a_char_counts_as_in_postgresql`.
`test_a_pattern_sees_the_padding_of_a_char` is expected to fail.

**Cost.** Each such comparison trims its sides. PostgreSQL keeps the trailing spaces of a `text`, which Baton does not tell from a `varchar`; `column || ''` compares so.

**Left.** Patterns see the value without its padding. The pins of an earlier edition's run do not say that a column was a `char(n)`, so it compares texts to its end.
