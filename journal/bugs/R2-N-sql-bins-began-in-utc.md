# N: `date_bin` read its origin in UTC

**State:** fixed. **Found by:** the second independent check of SQL and models.

**How it showed.** For a column in New York, `date_bin('1 day', filed, '2024-01-01')` put noon of 2 January into 1 January.

**Cause.** DataFusion's coercion takes an origin without a zone for UTC.

**Fix.** The origin is read on the column's clock, as any time is that meets it.

**Test.** `tests/test_any_depth.py::test_the_origin_of_bins_is_read_on_the_columns_clock`.

**Cost.** A run of an earlier release that bins such a column from an origin is paused.
