# U4: `diff` called equal values changed

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** -0.0 differed from 0.0, `[1, 2]` from `[1.0, 2.0]`, and an instant from itself in another zone.

**Cause.** Only keys had their floats evened out, and columns of two types were compared as they are shown.

**Fix.** Keys and values get one form, at any depth, without what only their type decides.

**Test.** `tests/test_given_values.py::test_diff_compares_values_whatever_their_types`.

**Cost.** Nested columns with floats take longer to compare.
