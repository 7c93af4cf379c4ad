# O7: An untyped field in a list or struct did not take the other files' type

**State:** fixed. **Against:** P12.

**How it showed.** pyarrow writes `list<null>` for a file whose lists are all empty. A folder with one was refused, and
a stream failed on such a day.

**Cause.** Three places asked whether the whole column had no type, and not whether its parts had.

**Fix.** `completed` in `format/columns.rs` fills in each part that has no type, for the survey and for every read. What
no file gives a type is text.

**Test.** `crates/connectors/tests/inputs/parquet.rs`: `nested_parts_without_a_type_take_that_of_other_files`.

**Cost.** An output that had `list<null>` now has a list of text.
