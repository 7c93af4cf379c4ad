# W41: `= ANY` and the list functions told -0.0 from 0.0

**State:** fixed. **Against:** P5.

**How it showed.** `x = ANY([0.0])` dropped the rows in which `x` is -0.0. A NaN with a sign was likewise unequal to one
without, and sorted first.

**Cause.** DataFusion compares the bits of floats.

**Fix.** Values that are equal get equal bits before DataFusion sees them (`columns/src/plain/lists.rs`). For `array_remove`
and `array_replace` only the items that go are changed, so the others keep their zeros.

**Test.** `tests/test_functions.py::test_lists_are_searched_by_equality_and_not_by_bits`.

**Cost.** One more pass over lists of floats in these functions.
