# N-sql: A sort key that repeats an item in another case was applied twice

**State:** fixed. **Against:** P5.

**How it showed.** `SELECT -g AS g, sum(v) FROM t GROUP BY -g ORDER BY -G LIMIT 1` gave the other end of the table. So did
`ABS(...)` for `abs(...)`, or one more pair of parentheses. `SELECT DISTINCT ON (v % 3) v + 1 AS v ... ORDER BY v % 3` was refused.
An independent check of [the earlier fix](N-sql-sort-key-that-repeats-an-item.md) found both. With `GROUP BY` and `DISTINCT ON`
they came with [the binding of names](../binding-names.md). Without them, the spelling had always mattered.

**Cause.** A key was compared with the items letter by letter, and not at all with the keys of `DISTINCT ON`.

**Fix.** The comparison ignores parentheses, and the case and the quotes of names (`names/spelling.rs`). A sort key that repeats a
key of `DISTINCT ON` is bound as that key is.

**Test.** `respelt` and `distinct_key` in `tests/cases/sql/names_of_items.yaml`.

**Cost.** None known.
