# U3: `why --not` denied a claim whose id is bytes

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** It said that a flagged claim was in no input.

**Cause.** The key's hexadecimal digits went into SQL as a text.

**Fix.** They are decoded. Python's `bytes` are sent in that form.

**Test.** `tests/test_given_values.py::test_why_not_follows_a_key_of_bytes`.

**Cost.** None.
