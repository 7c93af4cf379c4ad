# N: One 404 for a listing dropped a partition

**State:** fixed.

**Found by:** the second independent check of the connectors and clients.

**How it showed.** A gateway answered one partition's listing with 404. The run finished with a sum of 200 for 300. Globs, batches and refreshes did
the same.

**Cause.** Any 404 of a listing counted as a missing folder, and a missing folder in a bucket as an empty one.

**Fix.** S3 lists an empty prefix with 200, so only a store's own `NoSuchKey` means empty. Another 404 is asked again once, and is then an outage, or
a refusal that names the bucket.

**Test.** `tests/test_s3.py::test_a_404_for_a_listing_drops_no_partition`.

**Cost.** None.
