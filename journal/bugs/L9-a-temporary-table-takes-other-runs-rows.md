# L9: A sink to `pg_temp.X` swallowed other runs' rows

**State:** fixed. **Against:** P64, P66, P68.

**How it showed.** After one analyst had sent a sink to `pg_temp.review_queue`, other runs' rows for `review_queue` counted
as delivered, and were nowhere. Where the role has a schema of its own name, `baton.z` likewise took the rows of runs that
had been going to `public.z`.

**Cause.** A name without a schema is resolved by the session's search path, and any analyst could have Baton make a table
that comes earlier on that path.

**Fix.** No run can change what a name means. Names that begin with `pg_` are refused at submission, as a temporary table is
no destination. Any other table is made in a transaction that looks the bare name up before and after, under the lock that
all makers of tables take. If the name had a meaning and now has another, the transaction is rolled back, and that delivery
waits with the reason.

**Test.** `tests/cases/refused/sink_that_no_table_can_take.yaml`;
`tests/test_postgres.py::test_no_run_makes_a_table_that_hides_another`.

**Cost.** A sink to `baton.z` waits for as long as there is a `public.z` behind it, unless the database's owner makes the
table. Making a table needs PL/pgSQL, which every database has unless it was removed.
