# S8: A download held the values that a NULL was meant to hide

**State:** fixed. **Against:** P94.

**How it showed.** The page of a sink with `nullif(name, ...)` had the hidden name and the hidden amount in its bytes.

**Cause.** A NULL has a slot, and every slot was written. The same held inside lists and structs, for some types in state
tables, and for the texts that only dropped rows had in a column's dictionary.

**Fix.** The rows of sinks and state tables go through `Column::scrubbed` before they are encoded.

**Test.** `tests/test_downloads.py`. `rows_survive_every_change_of_storage` checks that no row changes.

**Cost.** One more copy of each such column that has NULLs or a dictionary, whenever a version is encoded.
