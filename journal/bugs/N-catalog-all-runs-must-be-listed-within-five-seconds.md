# N: Delivery stops if the runs cannot all be listed within five seconds

**State:** fixed. **Against:** P45, P65.

**How it showed.** With 16,000 runs in the catalog, on a host with four times as much work as cores. Also with 800 runs, and a link to etcd of 200 kB a second.
There a new run still finished, but none of its rows was delivered. The status said `cannot list the runs: no catalog quorum`, though etcd had its quorum.
No row is lost: the rows wait, and `delete` is refused.

**Cause.** All records are read in one call, and no call to the catalog may take over 5 s (`catalog/src/http.rs`). The next attempt begins from nothing.
Deleted runs count too, as their records stay. Whatever else lists the runs, such as `baton status` without an id, makes the same call.
A read that took over 200 ms was also sent again, up to eight times, and the copies slowed each other down.

**Fix.** A read's 5 s now count from the last sign that it is on its way (`catalog/src/etcd/patience.rs`). One sign is another 16 kB of the answer.
But etcd sends nothing of a list until it has all of it. So a member is also asked every second to count the entries, which it can do only with a quorum.
A count of 256 or more is a sign. A read that is small, or that gives no signs, ends after 5 s as before. The list is still one read, of one moment.

While there are signs, each copy waits about five times as long as the one before. A large list also gets twice its last time before the first copy.

With three members, a second one confirms what the first had, from a history of 10 s. If the first has taken over 5 s, both are now asked at once about a
new moment (`etcd/confirm.rs`). A read from the embedded catalog ends after 5 s of silence.

**Test.** `tests/faults/test_many_deliveries.py::test_delivery_goes_on_though_the_runs_take_long_to_list`, and `crates/catalog/tests/catalog/slow.rs`.
That also has a member that trickles, and a quorum that is lost in the middle of a list.

**Cost.** A large read may now hold its caller for longer. It ends after 5 minutes in any case, and a request ends when its connection has been silent for 30 s.
The error then says `the catalog did not finish a large answer`. If a member stops in the middle of a large list, the next is asked after up to 2.5 s, not 200 ms.
A worker's first large list is still sent up to five times.

**Attempts that failed.** None was built. A longer limit would delay every report of a lost quorum. Pages would not be of one moment, as etcd keeps old revisions for only 10 s.
