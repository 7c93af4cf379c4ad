# H21: Compiling a large rule set blocks every thread

**State:** fixed. **Against:** P77.

**How it showed.** One rule set of short predicates stops every worker for everyone, and `baton cancel` does not end
that. A state table has 30,000 predicates of under 512 bytes, within the default `max_state_bytes`. Each worker compiles
them in its own process, which took over four minutes before the trial was stopped. One compute thread compiles, and the
others block on it. The run is cancelled, and the workers go on. Another analyst's `baton submit` gets no answer
meanwhile. With 30,000 ordinary linear rules (`amount_cents + 3 * line_items + ... > N`) the same lasts about 50 s.
250,000 rules such as `policy_id = N AND amount_cents > 1000` take a worker with a budget of 512 MiB to 1.2 GiB.

**Cause.** crates/sql/src/predicate.rs, `is_simple`, exempts each short predicate from the dry run, and nothing limits
their sum (crates/submission/src/dry_run/predicates.rs, `vet`). crates/columns/src/rules/cache.rs, `RuleCache::read`,
parses them all without a claim, without offering the thread and without looking whether the epoch is over. In
crates/columns/src/rules/iteration.rs, `bound`, the lanes of other stages wait for that in `OnceLock::get_or_init`, each
on a compute thread.

**Fix.** A stage has its rules compiled before its lanes start, in a supervised job. That gives way to other work and
looks for the end of the epoch after each predicate, and so does the dry run of the longer ones. Other stages wait for
it without a thread. No thread waits for another's compiling any more: a lane that finds its rules unbound binds them
itself.

**Test.** `tests/hostile/cases/compiling/rules_that_take_minutes_to_compile.yaml`.

**Cost.** The rule sets of one version are compiled one after the other, also if different stages apply them. A worker
with one thread has one more job for each stage with rules. Not measured.
