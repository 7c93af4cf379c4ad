# An address in another spelling matched nothing

**State:** ended by a new rule: a `uuid` or an address is text. The fix and the tests below are gone; see [one type system](../one-type-system.md).

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** After A12's fix, `inet = cidr` and `ip = '10.0.0.1/32'` found no row. Nor did an address in capitals.

**Cause.** They are compared as text, and only an equality of a `uuid` had its constant checked.

**Fix.** Any comparison of a `uuid` or an address with a constant that PostgreSQL would write otherwise is refused, and so is one of an
`inet` with a `cidr`.

A text of a row that is compared with one is checked as it is computed, and another spelling of a value is an error that names the type.
A column into which a `UNION`, a `CASE` or `coalesce` has put both kinds is checked where it is compared or grouped, so it can still be passed on.
A constant of bare digits that a `CASE` or `coalesce` puts beside a `uuid` or a `macaddr` is read as one, as in PostgreSQL.
PostgreSQL itself compares none of these types with text.

**Test.** `tests/lake/test_postgres_values.py::test_only_another_spelling_of_a_value_is_refused`,
`tests/lake/test_postgres_values.py::test_another_spelling_in_a_column_of_text_stops_the_run`,
`tests/lake/test_subtypes.py::test_another_spelling_among_uuids_fails_only_where_it_is_compared`,
`tests/lake/test_subtypes.py::test_a_constant_beside_uuids_is_one_without_its_hyphens_too`,
`tests/lake/test_postgres_values.py::test_a_union_with_text_does_not_count_a_uuid_twice`.

**Cost.** To compare an `inet` with a `cidr` takes a view that casts one. A join with text has a key that can fail, which is slower.

**Left.** In such a column, digits without their separators are [not taken for a spelling](R2-N-sql-subtypes-broke-sound-workflows.md), as they may be a digest.
`tests/lake/test_subtypes.py::test_a_uuid_without_hyphens_is_not_counted_twice` is expected to fail. PostgreSQL refuses that `UNION`, and DuckDB makes uuids of the texts.

No rule serves all workflows. To fail on any 32 digits was tried, and broke those with digests. To merge the two spellings, or to fail only where both occur, breaks a table of aliases:
the manual says that a `uuid` is text, so one may list each with and without hyphens and join a log to that. Every row would then match twice, or fail.
That is the very `UNION` of the failing test (`test_a_union_may_list_both_spellings_of_a_uuid`).

**Not taken.** Giving the texts PostgreSQL's spelling. That is a change of meaning, so the upgrade would pause every run with such a join.
