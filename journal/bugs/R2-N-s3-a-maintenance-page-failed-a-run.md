# A gateway's maintenance page failed a run

**State:** fixed, but for a page whose server heeds `Range` and ignores `If-Match`. The review of the fix showed that with a mock. It answers just as a store
that ignores `If-Match` does for a changed object. The test's case `part_of_page` is expected to fail.

**Found by:** the independent check of the connectors under faults.

**How it showed.** One second of a static page failed a run for good, as if its file had been written again.

**Cause.** A web server holds `If-Match` against its own page, and answers 412. Any 412 counted as the store's word.

**Fix.** Only the code `PreconditionFailed` does. Any other 412 is an outage.

**Test.** `tests/test_s3.py::test_a_gateways_page_does_not_pass_for_a_change_of_a_file`.

**Cost.** With a store that left the code out, a run over a changed object would wait, and not fail.
