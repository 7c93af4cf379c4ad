# K42: the report of deliveries listed every run in one entry of the catalog

**State:** already mended; only the journal still had it. **Found by:** arithmetic.

**Cause.** An entry holds 1 MiB, or about 25,000 runs.

**Fix.** A report has the newest 16,000, and the status of an older run asks the database.

**Test.** `test_the_oldest_run_still_shows_how_far_it_is_delivered` in `tests/faults/test_many_deliveries.py`, and
`the_largest_report_of_deliveries_fits_in_the_catalog` in `crates/protocol/src/bounds.rs`.

**Cost.** None, as no code was changed.
