# W4: A WITH query did not hide a rule set

**State:** fixed. **Against:** P5.

**How it showed.** `rule_score(rules)` applied the rules that `WITH rules AS (...)` had filtered out.

**Cause.** The survey looked among the `WITH` queries for tables, but not for rule sets.

**Fix.** It looks for both. A rule set is a state table, so the call is refused, as it was for a `WITH` query of any other
name.

**Test.** `tests/cases/refused/rule_set_hidden_by_with.yaml`.

**Cost.** None known.
