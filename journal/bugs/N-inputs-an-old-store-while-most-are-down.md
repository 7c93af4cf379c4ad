# N: A store that most machines have left is believed for a stream while they are down

**State:** fixed. **Against:** P2, P60.

**How it showed.** Six machines shared a store. Four moved to a new one, and then went down. The old store lagged. The two that were left on it decided a
stream's batch, and the run finished without its rows. It is enough that the
machines which are down and those on the old store are most of the fleet.

**Cause.** Machines that are down were counted for the store that most shared at the stream's submission.

**Fix.** [A machine that is down supports no view](../who-lists.md), so the stream waits.

For a stream no complete fix can keep P24, by which a run goes on with two machines while the others are away. Take two histories. In one, four machines go
down. In the other, they change their mount and go down at once, before they look at it. The two that are left, and the catalog, see the same in both. P24 demands
that they read their batch in the first, so they read it in the second too.

That proof does not cover two narrower cases.

- [A stream](N-inputs-a-stream-trusts-a-store-that-it-has-seen-left.md) trusted its first store even after most machines had given it a batch from another. That is fixed.
- [A submission](N-inputs-a-submission-believed-an-old-store.md) was believed in the same way. That is fixed.

**Test.** In `tests/faults/test_majorities.py`, the case `are down` of `test_a_store_that_most_have_left_does_not_give_a_batch_while_those`.

**Cost.** An exception to P24.

**Attempts that failed.** [Machines that are up](N-inputs-an-old-store-while-most-are-up.md) are no longer counted for the old store. The same rule for those that are down breaks P24.
