# A `uuid` that was cast to text still had its partner's spelling checked

**State:** fixed. **Found by:** the review of the fixes for CSV and PostgreSQL inputs.

**How it showed.** `CAST(id AS TEXT) = ref` failed for one MD5 among the references. PostgreSQL and a42355aa answer.

**Cause.** The cast was gone before [the check](R2-N-postgres-other-spellings-matched-nothing.md) was added, and 32 hexadecimal digits spell a `uuid`.

**Fix.** A written cast of text to text stays in the graph until the doubts have been followed. It ends that of a `uuid`, a `cidr` or a `macaddr`.
An `inet` keeps its check: PostgreSQL's cast adds a host's mask, which the text here lacks.

**Test.** `tests/lake/test_postgres_values.py::test_a_uuid_that_is_cast_to_text_is_compared_as_text`.

**Cost.** None.
