# N: A `jsonb` column dropped a repeated key

**State:** fixed. **Against:** P12, P64.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** The text `{"a": 1, "a": 2}` arrived as `{"a": 2}` in a table that was made by hand.

**Cause.** `jsonb` counted as a type that changes nothing. [An earlier check](attempts-last-mile.md) had seen this, and taken it as meant.

**Fix.** The database counts the keys before and after, and delivery waits if they differ (`delivery/src/postgres/exactness.rs`).

**Test.** `tests/test_postgres.py::test_a_table_that_would_change_a_value_gets_a_reason_in_its_place`.

**Cost.** The values of a `jsonb` column are sent twice, as those of other doubtful types are. In one run on a loaded host, 100,000 documents of 20 keys took 9.3 s against 3.0 s. Delivery also waits if both values of the key are the same.

**Attempts that failed.** None.
