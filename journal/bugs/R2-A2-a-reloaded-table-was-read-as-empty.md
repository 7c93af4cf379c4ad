# A2: A PostgreSQL table that was being reloaded was read as empty

**State:** fixed.

**Found by.** The round's opening check of streams. The first independent check of the connectors added the swap, the rewrite and the
materialized view.

**How it showed.** During `TRUNCATE` and `INSERT` in one transaction a run copied 0 rows. A refreshed or replaced view, or a new partition,
was of a later moment than the other tables.

**Cause.** A snapshot governs rows, but PostgreSQL finds tables and their files by its newest catalog. The snapshot was taken before any
lock.

**Fix.** All of a connection's tables are locked before the snapshot. After each table, the copy is given up and tried again if a committed
transaction has replaced a row of the catalog that defines anything which was read (`crates/delivery/src/postgres/moment.rs`).

**Test.** `tests/lake/test_postgres_values.py::test_a_table_that_is_being_reloaded_is_of_the_others_moment`.

**Cost.** Five more statements for each table. An owner's `TRUNCATE` waits from the start of the first copy. A materialized view that is
refreshed without a break keeps a submission from succeeding.

**Not chosen.** Locks alone miss materialized views, tables behind functions and `ATTACH PARTITION`. A foreign table is still of its own
server's moment, which cannot be seen from here.
