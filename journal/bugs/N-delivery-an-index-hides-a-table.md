# N: The index of a new table hid another run's table

**State:** fixed. **Against:** P77.

**How it showed.** One analyst delivers to `w_pkey`, which is in `public`. Another delivers to `baton.w`, in a schema that comes
earlier on the search path. From then on the first one's deliveries waited, with the reason that `w_pkey` is an index. Within one
schema, a table `w` likewise kept `w_pkey` from being made.

**Cause.** PostgreSQL names a primary key's index after its table, and indexes and tables share their names. The
[check for hiding](L9-a-temporary-table-takes-other-runs-rows.md) looked only at the table's own name.

**Fix.** The index is named `baton key N`. No sink's table can have a space in its name. N is a transaction's id, and does not follow
from the table's name, so a table that has been renamed is not in the way of its successor.

**Test.** `tests/test_postgres.py::test_the_index_of_a_new_table_is_in_no_other_tables_way`.

**Cost.** The primary keys of new tables have other names. Tables that were made earlier keep theirs.
