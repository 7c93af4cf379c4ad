# H9: A repeated `resume` keeps a dead coordinator in office

**State:** fixed. **Against:** P41, P48.

**How it showed.** A client that repeats an order keeps a dead coordinator in office, so the run neither goes on nor
pauses. The coordinator's machine falls silent, as in a power cut (here: SIGSTOP). 1. On a healthy fleet of four
machines, a script repeats `baton resume RUN` twice a second. No one takes over for as long as it does so. The status
says `running`, and nothing is saved. 2. With one machine left, ONE `baton resume RUN --timeout 60` has that effect, as
it repeats itself while it is told "too few workers". The status goes on saying `running`. The simulator showed this
with a record that had had 15 orders, twelve of them copies of one `resume`.

**Cause.** The other workers took any change of the record's `sequence` for the coordinator's renewal of its lease. But every
order writes the record, also one that changes nothing but the count of orders.

**Fix.** They now go by `RunRecord::renewals`, which is the count of writes less the count of orders. And since
[L10](L10-one-command-was-carried-out-twice.md), the copies of one command write only once.

**Test.** `tests/test_orders.py::test_repeated_orders_keep_no_dead_coordinator_in_office`

**Cost.** None known.
