# O8: S3 objects are not pinned by version if the first has none

**State:** open. **Against:** P58.

**How it showed.** In a bucket that keeps versions, no object of a large folder is pinned by its version if the first
has none. The first object of a folder of 140 was written before versioning was switched on, and the others after. While
the run waits for a batch, one of the later objects is overwritten, and the workers are restarted. The run fails for
good with "it has been written again", although the bucket still has the version that it was submitted with. With 100
objects the same run finishes.

**Cause.** crates/connectors/src/store/s3/mod.rs, `stats_from_listing`: for more than 128 objects it asks only for the
first, and if that has no version it takes the whole bucket for one that keeps none. This was seen with moto, which
gives no version for such an object. A store that answers with the version `null` is not affected. The cause comes from
reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/caches/s3-versions-not-pinned-if-first-object-has-none.py`, which is expected to fail:
`scripts/known-bugs O8`. BATON_CACHE_DISK=0 only makes sure that the restarted workers read the input again, as they do
by default after the loss of a machine.
