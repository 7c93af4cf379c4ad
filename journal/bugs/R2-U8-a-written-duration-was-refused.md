# U8: `--state` refused a duration that `table` had written

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** `PT2592000S` was "no value" of its own column, and so was a far year.

**Cause.** Baton writes times itself, but left reading them to Arrow.

**Fix.** The writer has an inverse, which takes a text only if its value is written as that very text.

Lists, structs and maps were refused too, as `[a, b]` could have one item or two. A text inside one is quoted if it could be misread, and
they are taken apart by the column's type.

**Test.** `tests/test_given_values.py::test_every_time_that_table_writes_can_be_given_back`,
`tests/test_given_values.py::test_every_nested_value_that_table_writes_can_be_given_back`.

**Cost.** A file that an earlier release wrote has no such quotes, so an item with a comma is read as two.
