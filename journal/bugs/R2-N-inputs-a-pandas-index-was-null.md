# A pandas index of evenly spaced ids was NULL

**State:** fixed.

**Found by.** The second independent check of inputs and clients.

**How it showed.** In a folder of frames that were saved with `set_index("claim_id")`, the files with consecutive ids had NULL ids.

**Cause.** pandas notes such an index only in the footer, as a range. It counted as a column that only some files have.

**Fix.** A named range of the file's length is a column (`format/parquet/range_index.rs`). To refuse such folders would have stopped the workflows that do not read the ids.

**Test.** `tests/test_given_columns.py`, `tests/faults/test_upgraded_indexes.py`.

**Cost.** `SELECT *` gains that column. A submission does not tell which files have a range, so an earlier release's run is paused if it reads an integer column that some of its Parquet files lack.
