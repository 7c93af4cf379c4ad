# N-inputs-int96-was-cut: The nanoseconds of an INT96 timestamp were dropped

**State:** fixed. **Against:** P12.

**How it showed.** In a file without an Arrow schema, as Hive and Impala write them, two timestamps that were a
nanosecond apart became equal.

**Cause.** Such a column is read in microseconds, so that far years fit, and the library drops the rest.

**Fix.** The twelve bytes are decoded in `format/parquet/values.rs`, as those of an interval are. A finer value fails
the run, with its file, row group and column.

**Test.** `tests/test_types.py::test_an_int96_is_not_cut_to_microseconds`.

**Cost.** A workflow that reads such a column fails until the file is written again with a timestamp in nanoseconds.
