# B10: an upgrade failed a run that it promised to pause

**State:** fixed. **Found by:** the round's opening check of upgrades.

**How it showed.** A `next` of `cutoff * 1.037` for an integer was cut off in fc3fce1. After the upgrade the run failed, and the message blamed the workflow.

**Cause.** The check for a cut fraction was not marked as a change.

**Fix.** [The rule for editions](R2-B9-an-upgraded-run-went-on-with-another-meaning.md) looks at the finished graph, in which that check is an operation that
fc3fce1 did not have.

**Test.** `every_place_for_sql_counts` in `crates/sql/tests/editions.rs`.

**Cost.** None of its own.
