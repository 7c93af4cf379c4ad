# R2-A11: Sound Iceberg and Delta tables were refused

**State:** fixed, but for the cases under Cost.

**Found by** the round's opening check of the connectors.

**How it showed.** Of Iceberg: version 1 after a partition field was dropped; a partition column `région`; a partition
by an instant before 1970, with the text of a panic; a default of `''`, or of a nested field; a hint with compressed
metadata. Of Delta: a partition column that was widened.

**Cause.** The `iceberg` crate checks a manifest's spec by the rules for a new one, its Avro library takes only ASCII
names, and it panics when it prints an early instant. Values of both formats were parsed by Delta's rules, for the
column's present type, and there an empty text is NULL.

**Fix.** Manifests are read as for [A3](R2-A3-an-iceberg-partition-column-was-null.md). `files/constants.rs` parses a
value of any type of either format, also from before a widening. Delta's empty text becomes NULL when its log is read.
No refusal of a log quotes a panic. An equality delete by nested fields compares just those fields of their structs.

**Test.** `tests/lake/test_lookups.py::test_a_table_of_version_1_may_drop_a_partition_field_and_then_its_column`,
`test_a_default_may_be_empty_early_or_nested`, `test_an_equality_delete_may_go_by_nested_fields`,
`test_a_file_that_lacks_its_partition_columns_gets_their_values_of_any_type`,
`test_a_delta_partition_value_is_found_in_any_case_and_from_before_a_widening`. `test_a_default_may_be_any_bytes` is expected to fail.

**Cost.** None. Still refused, by name, are a default of bytes that are not UTF-8, or of a whole list, map or struct:
a manifest keeps defaults as text. The crate parses a REST catalog's answer by itself, so that way it still refuses
a default instant before 1970 with a fraction, and a table of version 1 that has dropped a former partition column.
