# N: Python could not read a column in the zone `+02` or `-0500`

**State:** fixed. **Against:** P36.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** After `AT TIME ZONE '+02'`, `to_pandas()` and `to_polars()` raised an error. The files of `baton results` were right.

**Cause.** `baton table` gave the zone as the query had spelt it. Arrow's format knows only `+02:00`.

**Fix.** Its stream spells zones as the files do (`in_stream` in `types/src/mapping.rs`).

**Test.** `tests/test_python.py::test_an_offset_is_read_however_the_query_spells_it`.

**Cost.** None.

**Attempts that failed.** None.
