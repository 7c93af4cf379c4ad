# N: The check of PostgreSQL's values missed some columns, and held up others for good

**State:** fixed. **Against:** P12, P64, P65.

**How it showed.** These were found by an independent check of [W49](W49-a-shared-table-rounds-values.md).

- A domain over `numeric(10, 2)[]` still rounded 0.125, one over `timestamptz[]` shifted times, and `timetz` added the session's zone.
- Where the database has `array_nulls` off, a NULL in a list of texts arrived as the text `NULL`.
- With `DateStyle` SQL and India's zone, no instant arrived, even in a table that Baton had made.
- An instant was refused by `varchar(40)`, a number by `money`, and any value by a domain in a schema that the role may not use.

**Cause.** A domain over an array has no item type of its own, so the query of the columns left it out. Baton's own types for times
were not recognised under their long names. Their text was then read back in the database's style, whose `IST` is Israel's.

**Fix.** A column counts as the type that its domains and arrays are made of (`delivery/src/postgres/exactness.rs`). A text may take
any time. Each transaction sets `DateStyle` and `array_nulls` for itself.

**Test.** `test_a_table_that_would_change_a_value_gets_a_reason_in_its_place` and
`test_the_databases_own_settings_neither_change_a_value_nor_hold_it_up`, in `tests/test_postgres.py`.

**Cost.** A trigger on the table sees those two settings. A `timetz` column no longer takes a time without a zone.
