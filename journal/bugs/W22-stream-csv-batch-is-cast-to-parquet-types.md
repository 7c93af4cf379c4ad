# W22: A CSV batch was rounded to the types of a Parquet one

**State:** fixed. **Against:** P12.

**How it showed.** In a stream that began as Parquet, a CSV batch's `1.239` became 1.24, a timestamp lost its
microseconds, and another was moved to UTC.

**Cause.** A type that no CSV column has was read as text, and then given to Arrow's cast.

**Fix.** The cast is gone. Only an empty field fits such a type. Any other fails the iteration with its file, byte and
column, as a Parquet batch of another type does.

**Test.** `crates/connectors/tests/inputs/csv.rs`: `a_csv_batch_is_not_cast_to_the_types_of_a_parquet_one`.

**Cost.** A value that the cast would have kept, such as `1.23` for a `DECIMAL(10, 2)`, fails too. The documents have
always said that a batch must have the first one's types.
