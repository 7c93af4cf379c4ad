# G9: A giant's reads at one slow server hold up runs that never use it

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** A giant's requests to one slow server filled every worker's window. A small run's reads then waited for a place, while its own servers were idle.

**Cause.** The window was one for all runs. A small reader passed the queue, but no room was kept for it.

**Fix.** Each run that reads is sure of an equal part of the window, and of one request. [The reasons](../a-slow-store-is-no-fault.md#the-window).

**Test.** `tests/faults/test_slow_store.py::test_a_run_whose_reads_fill_every_window_holds_up_no_other`, and `crates/connectors/src/store/s3/window.rs`.

**Cost.** While one run's requests fill the window, those of others come on top of `BATON_S3_WINDOW`: half of it for a second run, and a third for a third.
