# U8: `--state` refused a duration that `table` had written

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** `PT2592000S` was "no value" of its own column, and so was a far year.

**Cause.** Baton writes times itself, but left reading them to Arrow.

**Fix.** The writer has an inverse, which takes a text only if its value is written as that very text.

**Test.** `tests/test_given_values.py::test_every_time_that_table_writes_can_be_given_back`.

**Cost.** None.

**Left.** A list or a struct in a CSV file is refused, and needs Parquet: its texts are written without quotes, so `[a, b]` may have one
item or two.
