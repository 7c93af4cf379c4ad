# A late copy of a drain took a restarted worker away

**State:** fixed. **Found by:** the first independent check of the core.

**How it showed.** The node that had a `drain` froze, and the command succeeded through another. The worker was started again.
Then the node thawed, and drained the new process. `forget` was built in the same way.

**Cause.** The request named the worker, and not its process.

**Fix.** Both requests quote the process's `life`, which is compared with the entry that is swapped. The client first quotes 0,
and learns the number from the refusal, as with a run's count of orders. That also works while the catalog is closed. Nobody
repeats a late copy that is refused.

**Test.** `tests/faults/test_operator_orders.py`: `test_a_late_copy_of_an_order_leaves_a_restarted_worker_alone`.

**Cost.** One more request for each order. A request without `life`, or to a worker of the release before, is not protected.
