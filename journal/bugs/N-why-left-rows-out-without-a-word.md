# N: `why` left rows out without a word

**State:** fixed. **Against:** P35.

**How it showed.** Of 100 rows of 3 MB that had the key, `baton why` printed 12 as if they were all. The same happened beyond 1,000 rows,
and in the console.

**Cause.** The answer has the full count, but only that of a state table was shown.

**Fix.** Both say how many of how many rows they show.

**Test.** `test_why_says_when_it_leaves_rows_out`, in `tests/test_why.py` and in `tests/test_console.py`.

**Cost.** None known.
