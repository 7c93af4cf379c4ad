# N: Some queries within the documented limits are refused as too deep

**State:** fixed. **Against:** none.

**Found by.** [An independent check](attempts-made-up-times-and-deep-queries.md).

**How it showed.** The documents allow 100 levels of parentheses, and 2,000 tables. But 70 levels of `(1 + 2 * (...))` or of
`(SELECT ... WHERE n <= (...))` are refused at submission as too deeply nested. So are 12 levels of `WITH a AS (WITH a AS (...) SELECT n FROM a)`.

**Cause.** The parser counts a level for each operator that waits for its right side, and [its limit](N-sql-a-hundred-levels-of-parentheses-were-refused.md)
allows two for each parenthesis. And the survey counts a `WITH` query's tables where it is defined as well as where it is read, so each level doubles them.

**Fix.** Parentheses are counted among the tokens, and the parser's limit is now above the survey's 1,000 levels of expressions. Short queries get more stack for that.
A `WITH` query's tables count only where it is read. A chain of `WITH` queries, which was refused from about 60 on, is taken too.
About 45 kinds of query were tried at and beyond the new limits, and none overflowed a stack.

**Test.** `test_a_query_within_the_limits_of_nesting_is_taken` in `tests/test_functions.py`, which fails without the fix.

**Cost.** Some absurd queries, such as one with 800 nested signs and calls, now use up the dry run's time. They were refused at once.

**Attempts that failed.** None.
