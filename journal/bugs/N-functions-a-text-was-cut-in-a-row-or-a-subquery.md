# N: A text that was compared with a time of day was cut in a row, a list, a subquery or `nullif`

**State:** fixed. **Against:** P5.

**How it showed.** Let `t` be 00:00:00.001 in milliseconds, and `s` the text `'00:00:00.0015'`. `t = s` was false. But `(t, 1) = (s, 1)`,
`[t] = [s]`, `t IN (SELECT s ...)` and `t >= ALL (SELECT s ...)` were true, and `nullif(t, s)` was NULL.

**Cause.** DataFusion casts the text to the time's unit. [The earlier fix](N-functions-a-key-or-a-text-was-still-cut.md) came before
that cast, and looked only at operands that are themselves times and texts.

**Fix.** After coercion, any comparison with such a cast is made in nanoseconds (`query/texts_for_times.rs`). A constant in `nullif` leaves no
cast, so that is done beforehand (`query/times_of_day.rs`). `nullif` keeps its type.
[A text that becomes the result](N-functions-a-text-that-becomes-a-time-is-cut.md) is a bug of its own.

**Test.** `test_a_text_keeps_its_digits_wherever_it_is_compared_with_a_time` in `tests/test_functions.py`, which fails without the fix.

**Cost.** The times in such a comparison are cast first.

**Attempts that failed.** Looking only for casts missed the constant in `nullif`.
