# R2-A18: A new Iceberg column got the values of a dropped one

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** `score` had the values of the dropped `SCORE`, in a file without field ids. The review also found
that without a name mapping, a column of such a file was NULL once it had been renamed.

**Cause.** Names were compared in any case, which is Delta's rule. Without a mapping, only a column's present name was
tried.

**Fix.** An Iceberg column lists its exact names: those of the mapping, or else all that it has had. If there is no
mapping, and it has had several or another column has had one of them, a file without ids that has that name is an error.

**Test.** `tests/lake/test_lookups.py::test_a_new_column_has_no_values_of_a_dropped_one_in_other_capitals`,
`test_without_ids_and_a_mapping_a_name_counts_only_if_it_has_never_changed`.

**Cost.** Iceberg tables get other keys in the cache, and are read once more.
