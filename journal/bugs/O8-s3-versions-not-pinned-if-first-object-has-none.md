# O8: S3 objects were not pinned by version if the first had none

**State:** fixed. **Against:** P58.

**How it showed.** The first of 140 objects was older than its bucket's versioning. Another was overwritten, and the run
failed although the bucket had kept it.

**Cause.** For over 128 objects only the first was asked for its version, and stood for the whole bucket.

**Fix.** That shortcut is gone. An object that has named no version, and has changed, is also asked for as the version
`null`, under which S3 keeps it. Its ETag must still match.

**Test.** `tests/test_s3.py::test_every_object_is_pinned_though_the_first_is_older_than_the_versioning`.

**Cost.** One more request for each object of a large folder in a bucket without versions.
