# N: A store that most machines have left is believed while they are down

**State:** open. **Against:** P2, P58, P60, P62.

**How it showed.** Six machines shared a store. Four moved to a new one, and then went down. The old store lagged. The two that were left on it decided a
stream's batch, and the run finished without its rows. They also took a submission over a folder that lacked a file. It is enough that the
machines which are down and those on the old store are most of the fleet.

**Cause.** Machines that are down are counted for the store that most were last seen to share (`needed` in `inputs/src/tally.rs`). For a stream that is
the store of its submission. [guarantees.md](../../docs/guarantees.md#inputs) has long named this as an assumption.

**Fix.** None. When moving to a new store, drain the machines that have yet to move, or take the old store away from them.

For a stream no complete fix can keep P24, by which a run goes on with two machines while the others are away. Take two histories. In one, four machines go
down. In the other, they change their mount and go down at once, before they look at it. The two that are left, and the catalog, see the same in both. P24 demands
that they read their batch in the first, so they read it in the second too.

That proof does not cover two narrower cases, whose fixes have not been tried.

- A stream does not note that most machines have given a later batch from another store. If its record did, it could stop trusting the first.
- A submission could be refused whenever half of the machines are down. Then a fleet with one store would take no run over a folder in such an outage.

**Test.** In `tests/faults/test_majorities.py`, the cases `are down` of the two tests that begin with `test_a_store_that_most_have_left`. They are expected to fail.

**Cost.** None.

**Attempts that failed.** [Machines that are up](N-inputs-an-old-store-while-most-are-up.md) are no longer counted for the old store. The same rule for those that are down breaks P24.
