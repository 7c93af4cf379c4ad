# H9: A repeated `resume` keeps a dead coordinator in office

**State:** open. **Against:** P41, P48.

**How it showed.** A client that repeats an order keeps a dead coordinator in office, so the run neither goes on nor
pauses. The coordinator's machine falls silent, as in a power cut (here: SIGSTOP). 1. On a healthy fleet of four
machines, a script repeats `baton resume RUN` twice a second. No one takes over for as long as it does so. The status
says `running`, and nothing is saved. 2. With one machine left, ONE `baton resume RUN --timeout 60` has that effect, as
it repeats itself while it is told "too few workers". The status goes on saying `running`. The simulator showed this
with a record that had had 15 orders, twelve of them copies of one `resume`.

**Cause.** `vacancy` in crates/coordinator/src/takeover.rs takes any change of the record's `sequence` for the
coordinator's renewal of its lease, and so does `has_stood_still` in `reconcile` (crates/coordinator/src/reconciler.rs).
But `Worker::change` (crates/frontend/src/runs.rs) writes the record for every order, also for one that changes nothing
but `orders`. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/a-repeated-order-keeps-a-dead-coordinator.py`, which is expected to fail:
`scripts/known-bugs H9`. Default settings. The control is the same death with no order.
