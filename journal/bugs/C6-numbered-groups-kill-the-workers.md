# C6: Memory is not counted for groups that are numbered once

**State:** fixed. **Against:** P7, P75, P77.

**How it showed.** An aggregate that is `numbered once` makes the states of all its groups before it asks for their
memory, and kills workers. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 250,000
policies, in a loop so short that the claims are not sharded by policy. With `reuse-fixed-keys` off, the run pauses
within the budget. With the default rules, a worker passes three times its budget in the first iteration. The test
stands in for the kernel, and kills it at that size.

**Cause.** `Learning::number` in crates/operators/src/aggregate/numbered/learning.rs adds all the rows that it has held
back into `Totals`, and only then calls `reserve`. If that is refused it still goes on with those totals.
`Numbered::held_bytes` in numbered/mod.rs leaves the totals out of the lane's claim, as they are taken to have been
reserved.

**Fix.** The lane claims the states of all groups before `Totals` makes any, and they stay in its claim. What is
reserved for the results of fixed calls now goes by the width of their states. If there is no room, the run goes on
without fixed keys, as in [H31](H31-hoisted-join-pauses-a-small-run.md). The case above now pauses within the budget, as
it does without that rule.

**Test.** `tests/hostile/cases/optimizing/numbered_groups.yaml`

**Cost.** Numbered groups count twice while their fixed results are kept, so a worker that is nearly full gives them up
sooner. Not measured.
