# Python took a dict's keys for its values

**State:** fixed.

**Found by.** The second independent check of inputs and clients.

**How it showed.** `amend(table, frame.to_dict())` set cutoffs to the row numbers. A text became a row for each letter, and two Series were paired by position against their indexes.

**Cause.** pyarrow iterates over whatever it is given as a column.

**Fix.** A dict, a text, a frame, a set beside other columns, and a Series with another index than its neighbours are refused by the name of the column. The values of any other iterable are checked like those of a list.

**Test.** `tests/test_given_columns.py::test_what_is_no_list_of_values_is_no_column`.

**Cost.** Series with different indexes must be given as lists, or as a frame.
