# R2-A3: An Iceberg partition column with a space in its name was NULL

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** `claim type` was NULL in every row. In a table that was partitioned by the nested field `s.r`, all
partitions seemed to be one, so an equality delete removed live rows of the others.

**Cause.** Writers escape such names for Avro. The `iceberg` crate looks a partition's values up by the unescaped name,
and gives NULL for a miss.

**Fix.** `iceberg/manifest.rs` reads manifests with `apache-avro`, and finds each value by its field id. A field that is
not there is an error.

**Test.** `tests/lake/test_lookups.py::test_a_partition_column_may_have_any_name`,
`test_an_equality_delete_stays_in_its_partition_by_a_nested_field`.

**Cost.** The entries of a manifest are Baton's own structs. The crate still parses the table's metadata and the list of
manifests.
