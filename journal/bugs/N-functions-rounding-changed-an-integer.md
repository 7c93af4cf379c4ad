# N-functions: `floor`, `ceil` and `trunc` changed a large integer

**State:** fixed. **Against:** P5.

**How it showed.** `trunc(9007199254740993)` was 9007199254740992.

**Cause.** DataFusion casts an integer to `DOUBLE` for these three, though not for `round`.

**Fix.** An integer keeps its type, and negative places are cut in integer arithmetic (`sql/src/query/rounding.rs`).

**Test.** `tests/test_functions.py::test_rounding_keeps_every_digit_of_an_integer`.

**Cost.** Such a result is no longer a `DOUBLE`, so `floor(n) / 2` divides integers, as `round(n) / 2` always did.
