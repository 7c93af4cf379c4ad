# H25: An S3 key with two slashes is taken for an outage

**State:** open. **Against:** P13, P48.

**How it showed.** An object whose key has two slashes in a row, or a tab, is taken for an outage of the store, and the
run never ends. A writer that joins `days/2/` and `/part.csv` makes the key `days/2//part.csv`. The store is healthy,
but the run stays `running` for ever, and goes from epoch to epoch and from worker to worker. Often it does not even
save version 1, because each epoch ends before that. A submission over such a folder is tried for 15 s, and then says
that "most machines do not answer" and that "the run may or may not have been accepted".

**Cause.** crates/connectors/src/store/s3/mod.rs, `request_error`, counts every error without an HTTP status as
transient, also the library's `InvalidPath` for a key in a listing. The cause comes from reading the code, and may be
incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/caches/s3-key-with-two-slashes-retries-for-ever.py`, which is expected to fail:
`scripts/known-bugs H25`. The settings are the defaults.
