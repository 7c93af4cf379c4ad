# W42: An overflow in several functions gave a made-up value

**State:** fixed. **Against:** P5, P13.

**How it showed.** `to_timestamp` of a large `DOUBLE` gave a day in 2262, `3 << 62` was negative, `round(x, 400)` was NaN,
and `date_part` of a far timestamp was NULL.

**Cause.** Unchecked conversions, shifts and powers of ten in DataFusion and Arrow.

**Fix.** Each is an error, or gives the true value (`columns/src/plain/overflow.rs`).

**Test.** `tests/test_functions.py::test_an_overflow_is_an_error` and `test_extreme_arguments_give_the_true_value`.

**Cost.** `1 << 63` is now an error for a `BIGINT`.
