# R2-N: Partition values that were not matched, or had no text, became NULL

**State:** fixed.

**Found by** the review of the lake readers that followed A3.

**How it showed.** A Delta file whose `partitionValues` spelt `day` as `Day` had NULL there. From the code, so had an
Iceberg file from Hive whose partition was an empty text, an infinity, bytes or a time of day.

**Cause.** Delta's values were looked up by their exact names. An Iceberg value that Delta's parser did not take was
left to the file, which lacks the column.

**Fix.** Delta's names match in any case, also beyond ASCII. A file that lacks one of the table's partition values and
has another is refused. Iceberg's values of every type are kept.

**Test.** `tests/lake/test_lookups.py::test_a_delta_partition_value_is_found_in_any_case_and_from_before_a_widening`,
`test_a_file_that_lacks_its_partition_columns_gets_their_values_of_any_type`.

**Cost.** None.
