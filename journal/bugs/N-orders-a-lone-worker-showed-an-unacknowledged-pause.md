# N-orders: A lone worker showed a pause that was never acknowledged

**State:** fixed. **Against:** P26, P52.

**How it showed.** With one machine left, `baton pause` was refused with `too few workers`. The status then said `paused by a
user` all the same, though a restart of the catalog could take that back.

**Cause.** An order is written to the catalog before the witnesses have it, and the high watermark covered only versions and ends.

**Fix.** The watermark also says whether the run was held. While the record differs from it in that, the run is shown as paused
for `too few workers`, which is true whatever becomes of the order.

**Test.** `tests/test_orders.py::test_the_last_machine_shows_no_order_that_was_not_acknowledged`

**Cost.** Each order writes the watermark, which has a new field.
