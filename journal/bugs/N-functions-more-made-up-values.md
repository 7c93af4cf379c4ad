# N-functions: Three more overflows gave a made-up value, and zeros ordered lists

**State:** fixed. **Against:** P5, P13.

**How it showed.** `round(x, -19)` of a large `BIGINT` was 0, a large number was cast to a `TIME` beyond the day, and `to_char` of a huge duration
was `<invalid>`. `map` took `-0.0` and `0.0` for two keys, and `greatest` and `array_sort` put `[-0.0, 2]` before `[0.0, 1]`.

**Cause.** Missing checks in DataFusion and Arrow, and their comparison of bits.

**Fix.** The first three are errors (`columns/src/plain/overflow.rs`). The others see only `0.0` (`lists.rs`). The cast to
`TIME` is also checked inside lists and structs, which was missed at first.

**Test.** `tests/test_functions.py::test_an_overflow_is_an_error` and `test_the_sign_of_a_zero_orders_no_lists_and_makes_no_key`.

**Cost.** The results of those calls have `0.0` for `-0.0`.
