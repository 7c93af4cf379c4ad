# PostgreSQL's enums, addresses and `citext` were compared as text

**State:** fixed. The input is refused for such a use, and addresses are plain text; see [one type system](../one-type-system.md). That text is ordered by bytes is no fault: DuckDB and Spark do the same.

**Found by.** The round's opening check of the connectors.

**How it showed.** `max` of an enum of `low` and `high` was `low`, and a `citext` did not equal itself in other capitals.

**Cause.** They are read as text, and nothing remembered what they had been.

**Fix.** Such a column carries a doubt, as a CSV file's does. Ordering an enum, `inet`, `cidr`, `tsvector` or a text with a collation of its
own is refused with the type's name. So is any comparison of `jsonb`, `citext` or a text with a nondeterministic collation. `column || ''`
gives the text.

**Test.** `tests/lake/test_postgres_values.py::test_a_comparison_that_text_would_answer_otherwise_is_refused`.

**Cost.** A workflow that did so must say what it means.

**Left.** Text in the database's default collation is ordered by bytes, as all text is: to refuse that would stop nearly every workflow.
For constants, see [other spellings](R2-N-postgres-other-spellings-matched-nothing.md).
