# N: A file of DuckDB's was refused, as a page had more values than it needed

**State:** fixed. **Against:** P12.

**How it showed.** One of about 1,900 random files was called damaged: "the page has other levels than the footer says". pyarrow reads it.
It had a binary of fixed size in a struct in a struct, and no row had a value there.

**Cause.** DuckDB writes a value for such a leaf even if its struct is NULL. So the page did not exactly fit its footer.
[The check of the footer](N-inputs-a-damaged-footer-is-believed.md) then found that it exactly fitted one with a level less. But it had
not noticed that a run of 4,950 equal values went on after the 50 that this footer needed.

**Fix.** A run that goes on is no exact fit (`format/parquet/nesting.rs`).

**Test.** `tests/test_errors.py::test_a_page_with_more_values_than_its_levels_need_is_read`.

**Cost.** None known. If such a page has no real value, and just as many NULL leaves as surplus values, it does exactly fit the other
footer. It is then to the last bit a page under a damaged footer, and is still refused.

**Attempts that failed.** None.
