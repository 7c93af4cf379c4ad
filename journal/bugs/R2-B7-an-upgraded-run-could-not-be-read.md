# B7: what an upgraded run saved could not be read

**State:** fixed. **Found by:** the round's opening check of upgrades.

**How it showed.** `code ~ '^' || prefix` was a boolean in fc3fce1, and a text afterwards. The run saved both, finished, and `baton table` failed.

**Cause.** The change of precedence was not marked, and no epoch compared its tables' types with the submission's.

**Fix.** By [the rule for editions](R2-B9-an-upgraded-run-went-on-with-another-meaning.md), two operators go on without parentheses only if that pair is listed.
Each epoch also compares its state's and sinks' types with those that the run was accepted with, and pauses if they differ.

**Test.** `whatever_has_changed_its_answer_pauses_a_run` in `crates/sql/tests/editions.rs` has the expression, and
`crates/submission/src/edition/mod.rs` tests the comparison of types.

**Cost.** One comparison of schemas in each epoch.
