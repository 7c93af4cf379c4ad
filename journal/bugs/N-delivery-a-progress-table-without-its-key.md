# N: A progress table without its key stopped delivery for good

**State:** fixed. **Against:** P66.

**How it showed.** `baton_progress` had been made by hand, without its primary key. After one attempt that failed, the run had two rows there. No further
attempt could pass the fence, and the status blamed another worker. No row was doubled.

**Cause.** Each attempt adds the run's row unless that conflicts with one that is there. Without a key nothing conflicts.

**Fix.** The statement names the key, so PostgreSQL refuses it and the status says why (`delivery/src/postgres/session.rs`).

**Test.** `tests/test_postgres.py::test_a_progress_table_without_its_key_is_refused_until_it_has_one`.

**Cost.** Such a table used to work until the first failure. Now it needs the key that the documents ask for.

**Attempts that failed.** None.
