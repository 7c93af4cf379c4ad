# W39: `array_length(lists, 2)` failed the run on an empty list

**State:** fixed. **Against:** P5.

**How it showed.** The run failed with "index out of bounds".

**Cause.** DataFusion takes a list's first item without looking at its length.

**Fix.** With two arguments the function is Baton's own, and gives NULL where there is no first item.

**Test.** `tests/test_functions.py::test_an_empty_list_has_no_second_dimension`.

**Cost.** None known.
