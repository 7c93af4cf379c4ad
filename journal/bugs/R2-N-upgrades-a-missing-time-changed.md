# An upgraded stream read fastparquet's missing time otherwise

**State:** fixed. **Found by:** the first independent check of the operator's tools.

**How it showed.** Equal batches gave two claims under fc3fce1, and one after the upgrade.

**Cause.** A run of format 8 takes its files literally, but the rule for fastparquet's missing times did not ask.

**Fix.** It asks, as the rule for legacy calendars does.

**Test.** `a_run_of_format_8_takes_fastparquets_missing_time_literally` in `crates/connectors/tests/inputs/literal.rs`.

**Cost.** None.
