# N: A query with the 100 levels of parentheses that the docs allow was refused

**State:** fixed. **Against:** none.

**How it showed.** An independent check of the docs found that a query was refused as too deeply nested from 98 levels of parentheses on, or from 49 of subqueries.

**Cause.** The parser was given 100 as its limit. But it counts two levels for each subquery, and a few for the statement around it.

**Fix.** Its limit allows for both (`sql/src/query/parse.rs`).

**Test.** `a_hundred_levels_of_parentheses_are_taken` in `crates/sql/tests/front_end.rs`, which fails without the fix.

**Cost.** Plain parentheses are now taken up to about 200 levels.

**Attempts that failed.** The docs were first given the lower numbers. That is no fix, and was undone.
