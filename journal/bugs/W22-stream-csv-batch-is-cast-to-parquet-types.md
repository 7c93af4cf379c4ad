# W22: A CSV batch was rounded to the types of a Parquet one

**State:** fixed. **Against:** P12.

**How it showed.** In a stream that began as Parquet, a CSV batch's `1.239` became 1.24, a timestamp lost its
microseconds, and another was moved to UTC.

**Cause.** A type that no CSV column has was read as text, and then given to Arrow's cast.

**Fix.** The cast is gone. A number or a timestamp fits such a type if that holds it exactly (`format/csv/narrow.rs`).
Any other value fails the iteration with its file, byte and column.

**Test.** `crates/connectors/tests/inputs/csv.rs`: `a_csv_batch_is_not_cast_to_the_types_of_a_parquet_one`,
`a_csv_batch_has_the_values_that_the_types_of_a_parquet_one_hold_exactly`.

**Cost.** Only an empty field fits the other types, such as times of day, bytes and lists, even if the cast would have
kept the value.

**Attempts that failed.** At first no value at all fitted, which also failed streams with `7` for an `INTEGER`.
