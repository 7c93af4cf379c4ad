# S2: an outsider saw into a restricted Iceberg table

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** Through an open catalog, a misspelt column gave all columns. A filter that pruned every file was accepted and showed the
partitions, and which filters were accepted told a column's maximum.

**Cause.** A table in a catalog was judged only after the workflow had been compiled, and only by the files that were left after pruning.

**Fix.** The catalog is first asked for the table's place, which is judged before any file is read. That covers an empty table, and the errors of a
survey. All of a snapshot's files, pruned or not, are then judged before the workflow is compiled, and are among the run's sources.

**Test.** `tests/test_real_sources.py::test_an_open_catalog_tells_nothing_of_a_table_in_a_restricted_place`.

**Cost.** A table's metadata is fetched from its catalog twice. A table with one restricted file is closed to outsiders as a whole, whatever their
filter.
