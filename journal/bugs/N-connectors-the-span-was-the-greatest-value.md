# N-connectors-the-span-was-the-greatest-value: A column's number of values was its greatest value

**State:** fixed. **Against:** P87.

**How it showed.** In 2,400,000 rows, a column `salary` ran from 1 to 2,345,671. That number was in the catalog, though the
workflow did not name the column.

**Cause.** The fix of [S6](S6-values-of-rows-were-in-the-catalog.md) kept the exact number of integers between the least and
the greatest value, if the input had at least so many rows.

**Fix.** It is rounded down to its four leading bits. Only if it equals the number of rows, as for a key, is it exact.

**Test.** `tests/test_text.py::test_the_greatest_value_stays_out_of_the_catalog_though_there_are_more_rows`.

**Cost.** The optimizer's number of values can be up to a ninth too low.

**What remains.** The catalog tells about how far apart a column's values are, and exactly if that is under 16.
