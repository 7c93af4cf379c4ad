# Attempts to break the fixes of names

An independent check aimed at W1 to W20, and so at [the binding of names](../binding-names.md).

**By hand.** 497 queries, each run on DuckDB, on the new code and on the code before it. They covered structs, `unnest`, rules,
sort keys, set operations, the names of output columns, and messages. They found four bugs, all of which the fix had caused:
[a repeated sort key](N-sql-sort-key-that-repeats-an-item.md), [a struct's field](N-sql-field-taken-for-an-outer-column.md),
[a rule after a union](N-sql-rule-in-the-order-of-a-union.md), and [three refusals](N-sql-selected-column-was-refused.md).

**At random.** 1,476 new workflows of 20 queries came from `tests/generator/names.py` as it was. It skipped no query, but two
in five had no rows. It then got windows, `QUALIFY`, `DISTINCT ON`, `ROLLUP`, semi and anti joins, left lateral joins, `t.* EXCLUDE`,
column lists in aliases, items without an alias, computed sort keys, `NOT IN` and `ANY`. Of that kind 3,163 workflows ran, in which
a third of the queries had no rows. DuckDB could not run 1 of the queries. Five answers differed from DuckDB's, and agreed once its
optimizer was switched off. None showed a bug of names. That is short of the 20,000 workflows that were asked for. In 718 of them the
tables had three different types of numbers. The generator itself has only `BIGINT`, and no structs.

**Refusals that stay.** These queries used to run.

- A selected column that the keys merely determine. It was never offered, DuckDB refuses it too, and it never worked across steps.
- A rule set that a `WITH` hides. A rule set has always been a state table.
- A rule in the `ORDER BY` of a `SELECT DISTINCT` that is not selected. Its predicates may name columns that a distinct row lacks.

**Left as it is.** The parser refuses `x = ANY ((SELECT ...) UNION (SELECT ...))`, as it always has, which cost ten random queries. A subquery with too many
columns is now reported at the start of its step's query, and no longer at its select list.

## A check of those fixes

Another independent check ran 160 new queries by hand, on DuckDB, on the new code and on the code before the binding. They had an alias
that shadows a column in each clause, and fields against tables. It found [a sort key in another spelling](N-sql-sort-key-in-another-spelling.md),
with a refusal after `DISTINCT ON`, and [a map's key](N-sql-key-of-a-map-taken-for-an-outer-column.md). It tried no rules.

**Left as it is.** Inside a sort key's expression a name means the selected column, as has always been documented, where DuckDB
takes the column of the `FROM`. The old code strayed from that rule, and so agreed with DuckDB, in two forms:
`SELECT -g AS g ... GROUP BY 1 ORDER BY -g * 2`, and `SELECT DISTINCT ON (g) -k AS k ... ORDER BY g, k + 0`. Both now follow the rule,
so their order has changed. The changelog says so.

## A check of the spellings, and of rules

A third independent check ran about 240 new queries by hand against DuckDB, and those that differed on the code before the binding too.
They had sort keys that differ from an item only in a literal's case, a quoted name or precedence; maps; `DISTINCT ON`; rules in every clause,
with `USING`, subqueries, set operations and fields; `next`, `update` and `until`; mixed-case names; and `EXCLUDE` and `REPLACE`.
It found [a field that was taken for a column](N-sql-field-and-column-taken-for-one-sort-key.md).

**Left as it is.** In `a JOIN b USING (k), c`, where `c` has a `k` too, a rule's bare `k` is now ambiguous, as it always was in `WHERE`.
It used to mean the shared column. `(SELECT -v AS v ...) ORDER BY -v` now sorts by the item, as in DuckDB and as without the parentheses.
After `a JOIN b USING (k)`, `* EXCLUDE (a.k)` leaves no `k`, where DuckDB shows `b.k`.

**A later sweep.** At 24b9b77, 8,000 more workflows ran (every third seed from 1006000 to 1029997). One showed
[a wrong answer after an outer join](N-optimizer-unmatched-rows-were-taken-for-sharded.md). In one other, DuckDB itself had an internal error.
