# C11: Memory is not counted for a compiled rule set

**State:** open. **Against:** P75, P77.

**How it showed.** A rule set that fits the default `max_state_bytes` kills a worker when four steps apply it. 300,000
rules such as `day + 17 > 9` take 10 MB as state. Compiled they take some hundreds of megabytes, once for each query
that applies them. The input has 1,000 claims. The run is not paused, and the worker is killed.

**Cause.** crates/columns/src/rules/cache.rs, `RuleCache::read`, and set.rs, `RuleSet::new`, build an expression and a
graph for every predicate, for each scope, and claim nothing. Short predicates have no dry run, so its limit of 128 MiB
does not apply. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-compiled-rule-set-is-not-claimed.py`, which is expected to fail:
`scripts/known-bugs C11`. Default settings hit it alike with more steps, or with a larger `max_state_bytes`.
