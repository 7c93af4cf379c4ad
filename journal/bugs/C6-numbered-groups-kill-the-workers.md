# C6: Memory is not counted for groups that are numbered once

**State:** open. **Against:** P7, P75, P77.

**How it showed.** An aggregate that is `numbered once` makes the states of all its groups before it asks for their
memory, and kills workers. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 250,000
policies, in a loop so short that the claims are not sharded by policy. With `reuse-fixed-keys` off, the run pauses
within the budget. With the default rules, a worker passes three times its budget in the first iteration. The test
stands in for the kernel, and kills it at that size.

**Cause.** `Learning::number` in crates/operators/src/aggregate/numbered/learning.rs adds all the rows that it has held
back into `Totals`, and only then calls `reserve`. If that is refused it still goes on with those totals.
`Numbered::held_bytes` in numbered/mod.rs leaves the totals out of the lane's claim, as they are taken to have been
reserved. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/skipping/numbered-groups-kill-the-workers.py`, which is expected to fail:
`scripts/known-bugs C6`. Only `--memory` is not the default. A larger budget takes more claims.
