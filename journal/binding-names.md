# Binding every name once

DataFusion looks a name up in schemas that it merges across clauses and queries. When the name is ambiguous, it tries the
next query further out. It treats a `USING` column as two columns of one name. We had patched the syntax before it, without
knowing any table's columns, and the plan after it, by looking the names up again. An independent check found
over a dozen ways in which the three disagreed, most of them silent.

## The design

`sql/src/query/names/` walks the syntax tree once, with the tables' columns at hand and a chain of scopes.

- Each table, `WITH` query and selected column gets a name with a mark, such as `claims⟦0.3⟧`, and each reference becomes
  `table.column` in those names. DataFusion may then merge any schemas that it likes. The marks are taken out where a message
  or a column of the plan is made (`unique.rs`). A query's output names never pass through DataFusion.
- The marks count from the start in each subquery of an expression. So a subquery that is written twice stays the same, which
  `GROUP BY (SELECT ...)` needs.
- `*` is spelt out. `USING` and `NATURAL` become `ON`. After a right or full join, the joins so far become a subquery in which the
  shared column is a real one, so that it can be a group key that a subquery names.
- A sort key is an item's position. Otherwise the `SELECT` becomes a subquery that also selects what the key needs.
- Each call of a rule set records the columns of its `FROM`. Lowering only fetches their values.
- `INTERSECT` and `EXCEPT` are planned as a `UNION ALL` under a reserved alias, which gives them the types of a union.

`query/relations.rs` hides DataFusion's functional dependencies from its planner.

## What was not done

- **Our own planner for `SELECT`**, with DataFusion only for expressions, would also end the clashes between the names that it makes up
  for aggregates and group keys. `query/calls.rs` and `query/group_keys.rs` still keep those apart. It would have replaced the planning of
  windows and `unnest` too, in which no error was found.
- **The common type for every shared column**, as in PostgreSQL. In an inner or left join that would change a value that the user can see
  in the table, such as the text `007`. DuckDB keeps the side's own column, and so do we.
- **Coercing a table before a subquery copies its columns' types.** That was built on a suspicion, and taken out again: DataFusion
  corrects those types itself.

## How it is checked

`tests/generator/names.py` writes queries in which three tables, four aliases and four column names are shared by every scope, with
`USING`, `NATURAL`, `LATERAL`, `WITH`, set operations and rules. They are compared with DuckDB. The first 330 workflows, of 20 queries
each, all agreed.
