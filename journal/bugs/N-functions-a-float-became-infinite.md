# N-functions: A cast to `FLOAT` made an infinity of a large number

**State:** fixed. **Against:** P5, P13.

**How it showed.** `CAST(1e300 AS FLOAT)` was infinite, as was the cast of such a text or decimal, also inside a list or a struct.

**Cause.** Arrow does not check that cast.

**Fix.** It is an error, and NULL for `TRY_CAST` (`types/src/narrow_floats.rs`). Constants are folded by the same code, and the
planner knows that the cast can fail. There is no fast kernel for it, and no bounds are computed through it.

**Test.** `tests/test_functions.py::test_an_overflow_is_an_error` and `test_a_float_is_infinite_only_if_its_number_was`.

**Cost.** The optimizer moves such a cast less freely. It was not measured.
