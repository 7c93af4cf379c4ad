# W40: `array_sort` sorted each row by the order of its batch's first row

**State:** fixed. **Against:** P2, P5.

**How it showed.** With the order in a column, about half of the rows were wrong, and which ones depended on the files.

**Cause.** DataFusion reads the options from row 0.

**Fix.** The rows are sorted in groups that have the same options. A search of DataFusion's other functions for reads of row
0 found none that does so for a column.

**Test.** `tests/test_functions.py::test_each_list_is_sorted_in_its_own_order`.

**Cost.** Options that are not constants cost a copy of the lists.
