# N: A file of DuckDB's was refused, as a page had more values than it needed

**State:** fixed. **Against:** P12.

**How it showed.** One of about 1,900 random files was called damaged: "the page has other levels than the footer says". pyarrow reads it.
It had a binary of fixed size in a struct in a struct, and no row had a value there.

**Cause.** DuckDB writes a value for such a leaf even if its struct is NULL. So the page did not exactly fit its footer.
[The check of the footer](N-inputs-a-damaged-footer-is-believed.md) then found that it exactly fitted one with a level less. But it had
not noticed that a run of 4,950 equal values went on after the 50 that this footer needed.

**Fix.** A run that goes on is no exact fit (`format/parquet/nesting.rs`). That left a page with just as many NULL leaves as surplus
values, which does exactly fit the other footer. But the chunk's statistics count its NULLs. If they say that it has nothing else, a
footer under which it would have values is not considered.

**Test.** In `tests/test_errors.py`, `test_a_page_with_more_values_than_its_levels_need_is_read`. The test after it shows that real damage
of this shape is still found.

**Cost.** The footer of a file of DuckDB's with nested columns is decoded twice, and the statistics of those columns are kept. That was
not measured.

**Attempts that failed.** Taking DuckDB for a writer that never declares a field as required. It does so for a column that is `NOT NULL`,
so a flipped bit there would have turned values into NULLs.
