# N: Some queries within the documented limits are refused as too deep

**State:** open. **Against:** none.

**How it showed.** The documents allow 100 levels of parentheses, and 2,000 tables. But 70 levels of `(1 + 2 * (...))` or of
`(SELECT ... WHERE n <= (...))` are refused at submission as too deeply nested. So are 12 levels of `WITH a AS (WITH a AS (...) SELECT n FROM a)`.

**Cause.** The parser counts a level for each operator that waits for its right side, and [its limit](N-sql-a-hundred-levels-of-parentheses-were-refused.md)
allows two for each parenthesis. And the survey counts a `WITH` query's tables where it is defined as well as where it is read, so each level doubles them.

**Fix.** None yet. The parentheses could be counted among the tokens, with a higher limit for the parser, once its stack is shown to hold that.
The survey could leave a definition's tables out of the count of the query around it.

**Test.** `test_a_query_within_the_limits_of_nesting_is_taken` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None.
