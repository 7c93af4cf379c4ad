# W49: A table that was made for one run rounded the next run's values

**State:** fixed. **Against:** P12, P64.

**How it showed.** 16777217 arrived as 16777216, a timestamp lost its time of day, and an instant moved by its offset, while
the status said that all was delivered.

**Cause.** Rows go as text, which PostgreSQL reads into a narrower type without an error. Nothing compared a table's types
with the sink's.

**Fix.** After each `COPY`, while the transaction holds the table's lock, each column whose type is neither Baton's own
choice nor a text is checked: the database casts the values to that type and back (`delivery/src/postgres/exactness.rs`). If
one differs, the transaction is rolled back and the reason names the column and the type that it needs. The check goes by
values and not by types, so a table of `numeric(10, 2)` still takes doubles that are whole cents. A column that has a zone
where the sink has none, or the reverse, is refused by its type, as the session's zone would hide the change.

**Test.** `tests/test_postgres.py::test_a_table_that_would_change_a_value_gets_a_reason_in_its_place`.

**Cost.** One `COPY` for every 8,192 rows in place of one for each batch, and one query of the table's columns for each
batch. The values of a doubtful column are sent twice. Not timed. A table that used to take rounded values now holds delivery
up until it is mended.
