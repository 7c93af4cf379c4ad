# R2-V6: a filter that was not understood gave no rows

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** `region = 3`, `REGION=3` and `Infinity` gave "no such rows".

**Cause.** All but an exact `column=value` was a search for text, and in another spelling of floats than the page's.

**Fix.** Spaces, case, quotes and NULL are understood, as are both spellings. What looks like another condition, and is in no value, is refused. See `crates/api/src/review/filter.rs`.

**Test.** `tests/test_console_values.py::test_a_filter_gives_its_rows_or_an_error`.

**Cost.** A search that finds nothing is an error if it has `=`, `<` or `>`, or begins with a column's name and a space.
