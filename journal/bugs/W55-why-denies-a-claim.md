# W55: `why` denied a claim whose id is bytes, and rounded keys

**State:** fixed. **Against:** P35.

**How it showed.** The hexadecimal id that the queue showed was not found, and the key 123.6 found claim 124.

**Cause.** A key was read by Arrow's cast from text, which rounds, and is not the inverse of how rows are shown.

**Fix.** Bytes are read as hexadecimal. A key that is finer than its column's scale or unit matches nothing
(`api/src/review/literal.rs`). Times that Arrow cannot read, such as durations and far years, are found by the text that is
shown.

**Test.** `tests/test_why.py::test_why_finds_each_value_by_the_text_that_is_shown_and_by_no_other`.

**Cost.** A key of bytes must now be given in hexadecimal. A mistyped time is answered with "no row", and no longer with "no
value".
