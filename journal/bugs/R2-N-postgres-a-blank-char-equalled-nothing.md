# A `char(n)` equalled no padded text

**State:** ended by a new rule: a `char(n)` is text without its padding. The fix and the tests below are gone; see [one type system](../one-type-system.md).

**Found by.** The second independent check of inputs and clients. The third found it after `ROLLUP` and beside a cast.

**How it showed.** `hold = ' '` found none of two rows, and a table did not join with its own export as CSV. `LIKE` did not see the padding.

**Cause.** The column is read without its padding, but what it was compared or mixed with kept its own.

**Fix.** A text is a `char`, a `varchar` or a `text`, by PostgreSQL's rules, [in every column](R2-N-sql-a-column-forgets-how-it-was-computed.md). A file's column is a `varchar`.
A value loses its trailing spaces wherever it becomes a `char`: in a comparison, a `CASE`, a `UNION` or a `next`. So joins and groups agree.
A pattern sees the padding. If that could matter and the column has several widths, it is refused, and the hint names the cast.

**Attempts that failed.** Trimming both sides of every comparison [doubled rows](R2-N-postgres-a-char-join-doubled-rows.md). Trimming only constants left columns, state and patterns wrong.

**Test.** `tests/lake/test_subtypes.py`, and the first four tests of `tests/lake/test_passed_types.py`. PostgreSQL gives the answers.

**Cost.** As in PostgreSQL, `code LIKE '%1'` misses a value that is shorter than its column. `coalesce(hold, ' ')` gives an empty text.
In a query that reads a `char(n)`, a `GROUP BY` must spell a cast one way, as `TEXT` or as `VARCHAR`.

**Left.** As the manual says, only patterns see the padding. In PostgreSQL `concat` and `octet_length` do too.
The pins of an earlier edition's run do not say that a column was a `char(n)`, so it compares texts to its end.
