# A12: An `inet` address got a mask

**State:** fixed.

**Found by.** The round's opening check of the connectors.

**How it showed.** `10.0.0.1` was read as `10.0.0.1/32`, and matched no claim.

**Cause.** The cast of `inet` to text is not its output function.

**Fix.** It is read as PostgreSQL writes it, also in arrays and domains.

**Test.** `tests/lake/test_postgres_values.py::test_an_address_is_written_as_postgresql_writes_it`.

**Cost.** A workflow that expects the mask must drop it.
