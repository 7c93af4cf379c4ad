# N: A gateway's own page ended an S3 listing, and a run finished with rows missing

**State:** fixed. **Against:** P2, P62, P63.

**Found by.** An independent tester of the clients and connectors. The second form was found by the author of the fix.

**How it showed.** A gateway answered the request for a listing's second page with the status 200 and a page of its own. The run finished with 1,000 of 1,010 rows.
Such a page also passed for a batch's `_SUCCESS`, so that a part of the batch was read.

**Cause.** `object_store` takes any XML for an empty last page. And any answer with the status 200 showed that an object exists.

**Fix.** An answer that is no whole listing is a failed request (`is_listing` in `connectors/src/store/s3/http.rs`). `_SUCCESS` counts only once a listing has it too,
and a file is pinned only with the size that a listing gives.

**Test.** `test_a_gateways_page_is_not_the_end_of_a_listing` and `test_a_gateways_page_does_not_pass_for_the_end_of_a_batch` in `tests/test_s3.py`, and the test after them.

**Cost.** One more listing for each folder, and two for each batch. It was not timed.

**Attempts that failed.** An independent tester showed that the first fix still pinned such a page as a file, which failed the run.
