# N: `-(0.1)` missed a `FLOAT`

**State:** fixed. **Found by:** the first independent check of the guards, which also tried SQL.

**How it showed.** `-f = -(0.1)` was false for a `FLOAT` 0.1, while `-f = -(0.10)` was true.

**Cause.** A comparison looked behind a sign only for a constant that ends in a zero.

**Fix.** It does so for any constant.

**Test.** `tests/test_any_depth.py::test_a_negative_constant_with_a_last_zero_matches_a_float`.

**Cost.** A run of an earlier release that may have it is paused.

**Ruled out.** The same check found `coalesce(g, 0.1) = f` false. That is the manual's first exception: `0.1` is a `DOUBLE`, and so is the result.
To narrow it would change the type of every `coalesce(f, 0.0)` in released workflows.
