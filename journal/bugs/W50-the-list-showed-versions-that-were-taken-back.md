# W50: The list of runs and the metrics showed versions that were then taken back

**State:** fixed. **Against:** P27.

**How it showed.** With a witness out of reach, `baton status` and `/metrics/cluster` showed version V, and `baton status RUN`
afterwards showed less.

**Cause.** The list gave the catalog's records as they were, where the status of one run keeps to its high watermark.

**Fix.** The list and the metrics treat each run as its status does. A run whose watermark is known to cover it costs no call. The
sink writers still go by the catalog's records to find out where to look, and read only what is released.

**Test.** `tests/test_orders.py::test_the_last_machine_shows_no_order_that_was_not_acknowledged`. It withholds the end of a run,
which takes the same path as a version, and can be set up without a race.

**Cost.** The list reads the record and the watermark of each run that has changed since the worker last showed it, and may wait up
to 2 s for a silent witness. It is refused where the status of one run would be, and the metrics then leave the runs out.
