# N: `trim` ignored a part of its call

**State:** fixed. **Against:** P5.

**Found by.** An independent tester of the core.

**How it showed.** `trim(s, 'a', '%')` left the `%`. And `trim(LEADING s, 'a')` trimmed both ends.

**Cause.** The planner takes only the first of the characters, and the parser drops the side if a comma follows.

**Fix.** Both are refused (`sql/src/query/ignored.rs`). The documents offered neither.

**Test.** `tests/test_functions.py::test_trim_drops_no_part_of_its_call`.

**Cost.** PostgreSQL takes the second form. Here it must be written with `FROM`, or as `ltrim`.

**Attempts that failed.** None.
