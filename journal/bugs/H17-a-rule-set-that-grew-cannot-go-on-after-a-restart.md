# H17: A rule set that has grown cannot go on after a restart

**State:** fixed. **Against:** P2, P48.

**How it showed.** A run whose rule set has grown a little in each iteration can never go on after its workers have
restarted. `next` adds 8 rules in each of 60 iterations, which takes a twentieth of the limit each time. Without a fault
the run goes on. Then it is paused, the cluster is restarted, and it is resumed. Now it is `halted`, because "compiling
its predicate takes too much processor time". Every `baton resume` ends in the same way, so the run is stuck for good at
its saved version.

**Cause.** The predicates that are new in one version get 3 s to compile. "New" meant "not in this worker's memory", so on a
worker that had restarted, or was new to the run, all rules were new at once.

**Fix.** A worker gets that allowance once for each version since the last whose rules it has read. Each dry run goes on from the
predicate at which the one before met its limits. So a worker may take in what the run could have gained meanwhile, and no more.
A predicate that passes the limits by itself still halts the run.

**Test.** `tests/test_read_back.py::test_a_rule_set_that_has_grown_goes_on_after_a_restart`

**Cost.** After a restart, the first version waits until the whole set is compiled. A run that was halted for adding too many rules
in one late version may now go on after `baton resume`, as the allowances of the earlier versions count for it.
