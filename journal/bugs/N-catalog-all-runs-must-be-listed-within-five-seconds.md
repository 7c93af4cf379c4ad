# N: Delivery stops if the runs cannot all be listed within five seconds

**State:** open. **Against:** P45, P65.

**How it showed.** With 16,000 runs in the catalog, on a host with four times as much work as cores. Also with 800 runs, and a link to etcd of 200 kB a second.
There a new run still finished, but none of its rows was delivered. The status said `cannot list the runs: no catalog quorum`, though etcd had its quorum.
No row is lost: the rows wait, and `delete` is refused.

**Cause.** All records are read in one call, and no call to the catalog may take over 5 s (`catalog/src/http.rs`). The next attempt begins from nothing.
Deleted runs count too, as their records stay. Whatever else lists the runs, such as `baton status` without an id, makes the same call.

**Test.** `tests/faults/test_many_deliveries.py::test_delivery_goes_on_though_the_runs_take_long_to_list` is expected to fail, and was seen to.

**Attempts.** None was built. A longer limit would delay every report of a lost quorum. The list could be read in pages, each with its own limit. But
its callers rely on its being of one moment, and etcd keeps old revisions for only 10 s.
