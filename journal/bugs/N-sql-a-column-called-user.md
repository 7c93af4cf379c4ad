# N: A column called `user` was taken from the outer query

**State:** fixed. **Against:** P5.

**How it showed.** `WITH failed AS (SELECT * FROM logins WHERE id = 1) SELECT id FROM logins WHERE user IN (SELECT user FROM failed)`
kept every row. `user` was also refused in a rule, after `USING`, in `GROUP BY ALL`, as a table's alias, and as a column of any subquery.
The same held for `current_user`, `session_user`, `current_catalog`, `localtime` and `localtimestamp`. An independent check found it.

**Cause.** The parser reads these words as calls without parentheses. [The binding of names](../binding-names.md) passed them by, and
DataFusion then looked them up itself. A subquery's columns have marked names by then, so it found only a stored table's, however far out.

**Fix.** Such a call becomes a name right after parsing (`restore_names` in `query/parse.rs`). Real functions, such as `current_date`,
have been refused by then.

**Test.** `tests/cases/sql/names_that_are_keywords.yaml`.

**Cost.** None.

**Attempts that failed.** None.
