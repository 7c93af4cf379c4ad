# N: No client could read a delivering run from the other release's workers

**State:** fixed, and open for ab9d6347.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** A follower of a run with a PostgreSQL sink waited for ever once the workers were upgraded. A new client failed against old workers
alike.

**Cause.** 73e62a8f added `values_adjusted` to a status. Pages hold a status in the wire form, which has no names, so `serde(default)` does nothing
there.

**Fix.** The field is only in JSON. No page ever had a value for it.

**Test.** `tests/faults/test_mixed_releases.py::test_either_releases_client_reads_a_run_that_delivers`.
Its case `ab9d6347` is expected to fail. It is skipped until `scripts/build-earlier ab9d6347` has run, which the gate does not do.

**Cost.** The wire form is a42355aa's again, so the same break now lies between ab9d6347 and later commits. A worker cannot tell the two clients
apart.
