# A `uuid` that is cast to text still has its partner's spelling checked

**State:** open. **Found by:** the review of the fixes for CSV and PostgreSQL inputs.

**How it showed.** `CAST(id AS TEXT) = ref` fails for one MD5 among the references. PostgreSQL and a42355aa answer.

**Cause.** The cast is gone before [the check](R2-N-postgres-other-spellings-matched-nothing.md) is added, and 32 hexadecimal digits spell a `uuid`.

**Fix.** None was tried. `id || ''` avoids it, as the message says. Without the check such joins lose rows in silence, so it stays.

**Test.** `tests/lake/test_postgres_values.py::test_a_uuid_that_is_cast_to_text_is_compared_as_text`, expected to fail.

**Cost.** None.
