# W3: A false functional dependency split groups

**State:** fixed. **Against:** P5.

**How it showed.** After a grouping, a join and another grouping, `GROUP BY provider` gave several rows for a provider. A
running sum left out peers.

**Cause.** DataFusion derived that the key determined the other columns, added those to the `GROUP BY`, and made the default
frame `ROWS`.

**Fix.** `sql/src/query/relations.rs` takes all functional dependencies out of each table in a `FROM`.

**Test.** `tests/cases/sql/grouped_three_times.yaml`.

**Cost.** A query that selects a column which its keys determine, without grouping by it, was accepted and is now refused, as
in DuckDB.
