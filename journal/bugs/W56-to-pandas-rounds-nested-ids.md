# W56: `to_pandas()` rounded ids inside lists, structs and maps

**State:** fixed. **Against:** P36.

**How it showed.** One NULL anywhere in such a column turned 9007199254740993 into 9007199254740992.0.

**Cause.** Only flat columns were kept from NumPy's floats.

**Fix.** Every nested column gets pandas' `ArrowDtype`.

**Test.** `tests/test_python.py::test_ids_inside_lists_structs_and_maps_reach_pandas_whole`.

**Cost.** A list is now a Python list, and not a NumPy array.
