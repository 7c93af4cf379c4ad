# W54: `why` omitted the threshold that was applied

**State:** fixed. **Against:** P35.

**How it showed.** The key -0.0 found no threshold for 0.0, and a key whose type differed between the state and the sink was
ignored. A key that was out of the state's range became NULL, and matched the row for NULL.

**Cause.** `why` compared the bits of values, and only of columns with like types.

**Fix.** It compares them in the type in which a join would, with one zero and one NaN (`api/src/review/equality.rs`).

**Test.** `tests/test_why.py::test_why_matches_the_states_key_as_a_join_does`.

**Cost.** None known.
