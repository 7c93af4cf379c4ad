# R2-C2: A fork got a corrected file's old values from the cache

**State:** fixed. **Against:** P8, P58, P101, P105.

**Found by** the round's opening check of the design.

**How it showed.** A fork read a small column of flags that its parent did not. After the flags were corrected, the same fork of a new
run gave the old sum.

**Cause.** The small column's blocks were pinned with its neighbour's, so the fork kept the pin, which had no digest for that column.
Cache keys and fingerprints passed over a missing digest.

**Fix.** `File::names_of_columns` names every column, for keys and fingerprints alike (`connectors/src/pinned_columns.rs`). One without a digest of
its own is named by the whole pin, beyond which no reader gives a byte. So a missing digest is a miss.

**Test.** `tests/test_pinned_columns.py::test_a_fork_that_reads_one_more_column_gets_its_corrected_values`.

**Cost.** Such a fork does not share that column with plain runs. The NULLs of a column that a large file lacks are shared only by runs that pin the same blocks.
