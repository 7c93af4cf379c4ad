# N: A struct's field and a table's column were taken for one sort key

**State:** fixed. **Against:** P5.

**How it showed.** A table `s` had a list `ids`, and a struct `s` with a field `ids`. `SELECT (s).ids[1] ... ORDER BY s.ids[1] LIMIT 1`
sorted by the field, where the key names the column, and so gave another row than DuckDB. Before the binding of names the query was refused.

**Cause.** [The comparison of spellings](N-sql-sort-key-in-another-spelling.md) drops parentheses. The parser reads a name with a
subscript as its first part and a chain of steps, so the two expressions differed in nothing else.

**Fix.** `Spelling` tells names from fields as the binder does, before it drops the parentheses.

**Test.** The step `sorted` of `tests/cases/sql/names_of_fields.yaml`.

**Cost.** None known.
