# N: `-0.10` matched no `FLOAT`

**State:** fixed.

**Found by:** the review of the fix for trailing zeros.

**How it showed.** `f = -0.10` was false where `f = -0.1` was true, also in an upgraded run.

**Cause.** Since 0ad1441a a constant with a last zero was not seen behind its sign.

**Fix.** `narrow_constants` looks behind the sign.

**Test.** `tests/test_any_depth.py::test_a_negative_constant_with_a_last_zero_matches_a_float`.

**Cost.** None.
