# An address in another spelling matched nothing

**State:** fixed.

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** After A12's fix, `inet = cidr` and `ip = '10.0.0.1/32'` found no row. Nor did an address in capitals.

**Cause.** They are compared as text, and only an equality of a `uuid` had its constant checked.

**Fix.** Any comparison of a `uuid` or an address with a constant that PostgreSQL would write otherwise is refused, and so is one of an
`inet` with a `cidr`.

**Test.** `tests/lake/test_postgres_values.py::test_only_another_spelling_of_a_value_is_refused`.

**Cost.** To compare an `inet` with a `cidr` takes a view that casts one. A `UNION` of the two, and the spellings in a column of text, are
not checked.
