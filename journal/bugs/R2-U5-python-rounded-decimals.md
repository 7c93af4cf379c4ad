# U5: Python's `why` and `diff` rounded decimals

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** Two amounts that `diff` called changed were equal.

**Cause.** Every JSON number with a fraction was read as a float.

**Fix.** One whose digits a float would not give back is a `Decimal`.

**Test.** `tests/test_given_values.py::test_why_and_diff_keep_every_digit`.

**Cost.** JSON has no types, so one column may give both floats and decimals.
