# A gateway's maintenance page failed a run

**State:** fixed.

**Found by:** the independent check of the connectors under faults.

**How it showed.** One second of a static page failed a run for good, as if its file had been written again.

**Cause.** A web server holds `If-Match` against its own page, and answers 412. Any 412 counted as the store's word.

**Fix.** Only the code `PreconditionFailed` does. Any other 412 is an outage. A page whose server ignores `If-Match` looks like a changed object, so an answer with another ETag or size is an outage while a listing still has the pinned object.

**Test.** `tests/test_s3.py::test_a_gateways_page_does_not_pass_for_a_change_of_a_file`.

**Cost.** With a store that left the code out, a run over a changed object would wait, and not fail. Such an answer costs one listing.
