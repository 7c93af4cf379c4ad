# A frame whose index repeats a column was refused

**State:** fixed.

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** `frame.set_index("id", drop=False).convert_dtypes()` raised "cannot insert id".

**Cause.** `Index.equals` tells `int64` from `Int64`.

**Fix.** Their values are compared.

**Test.** `tests/test_given_values.py::test_every_column_of_a_table_arrives`.

**Cost.** None.
