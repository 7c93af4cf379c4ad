# A refresh waited for a coordinator that could not read the input

**State:** fixed.

**Found by:** the third independent check of the connectors.

**How it showed.** Of five workers, only a run's coordinator was cut off from S3, PostgreSQL or an Iceberg catalog. The run paused at its next refresh,
for as long as that lasted. So it did for good if only other workers had been given the Iceberg catalog.

**Cause.** `fix_anew` asked only its own worker.

**Fix.** After each failure it also asks one of the others, in turn. The one that succeeds is asked first for the next refresh. This begins once
the cluster is upgraded, as an earlier release accepts inputs that this one refuses.

**Test.** `tests/faults/test_refreshers.py`.

**Cost.** An input that no worker can read is tried twice as often. Finding the one able worker of a large fleet takes 3 s for each that is not.
