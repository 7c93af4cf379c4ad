# C11: Memory is not counted for a compiled rule set

**State:** fixed. **Against:** P75, P77.

**How it showed.** A rule set that fits the default `max_state_bytes` kills a worker when four steps apply it. 300,000
rules such as `day + 17 > 9` take 10 MB as state. Compiled they take some hundreds of megabytes, once for each query
that applies them. The input has 1,000 claims. The run is not paused, and the worker is killed.

**Cause.** crates/columns/src/rules/cache.rs, `RuleCache::read`, and set.rs, `RuleSet::new`, build an expression and a
graph for every predicate, for each scope, and claim nothing. Short predicates have no dry run, so its limit of 128 MiB
does not apply.

**Fix.** Rules are compiled as a job of the run like any other, so what they really take is charged to the run's
account, and that is checked after each predicate. A run whose rules do not fit is paused with `too little room`.

**Test.** `tests/hostile/cases/compiling/rules_that_fill_a_worker.yaml`.

**Cost.** Not measured. Each query that applies a rule set to other columns still has its own compiled copy, which takes
about a kilobyte for a short rule.
