# R3-X: a group key in another spelling sorted by the sum

**State:** fixed.

**Found by** an independent check.

**How it showed.** `SELECT sum(paid) AS paid ... GROUP BY abs(paid % 200) ORDER BY -ABS(paid % 200)` sorted by an expression of the sum, in silence. With a header that has capitals, 0.2.0 had refused it.

**Cause.** In a sort key, `paid` means the sum unless the sort key holds a group key that names the column. That was decided by equal syntax.

**Fix.** Where an item has a column's name, the parts are compared by their `Meaning`. That at first knew no synonyms: DataFusion keeps a function's other name as an alias, and `ifnull` and `^` were restated only later. It now compares what the planner will be given, without aliases. The name is then the column. Where the planner does not match the two keys, as for `pow` and `power`, the query is refused, as in DuckDB.

**Tests.** `test_an_alias_of_groups_may_have_a_columns_name` and `test_a_sort_key_may_repeat_a_group_key_with_a_synonym` in `tests/test_names.py`.

**Cost.** Such a query plans each part of its sort keys once more.
