# H17: A rule set that has grown cannot go on after a restart

**State:** open. **Against:** P2, P48.

**How it showed.** A run whose rule set has grown a little in each iteration can never go on after its workers have
restarted. `next` adds 8 rules in each of 60 iterations, which takes a twentieth of the limit each time. Without a fault
the run goes on. Then it is paused, the cluster is restarted, and it is resumed. Now it is `halted`, because "compiling
its predicate takes too much processor time". Every `baton resume` ends in the same way, so the run is stuck for good at
its saved version.

**Cause.** crates/columns/src/rules/cache.rs, `RuleCache::read`, takes "new" to mean "not in this worker's memory", so
on a worker that has restarted, or is new to the run, all rules are new at once.
crates/submission/src/dry_run/predicates.rs, `vet`, gives them 3 s together, and `resume` does not lift that. The cause
comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-rule-set-that-grew-cannot-go-on-after-a-restart.py`, which is expected to fail:
`scripts/known-bugs H17`. No setting is needed. The predicates here are long only to keep the check short: what counts
is the sum over those that call a function.
