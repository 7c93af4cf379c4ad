# W19: A ROLLUP key in another spelling was NULL

**State:** fixed. **Against:** P5.

**How it showed.** `c.amount / 2` was not taken for the key `amount / 2`, and was computed from another key.

**Cause.** Keys that DataFusion would name alike are wrapped, and their other uses were found by their syntax.

**Fix.** That is done after [the names are bound](../binding-names.md), and expressions are compared as DataFusion plans them
(`query/meaning.rs`).

**Test.** `tests/cases/sql/names_of_keys.yaml`.

**Cost.** None known.
