# N: After every node has restarted, a machine that cannot reach the catalog holds up every run

**State:** closed: the wait is needed. **Against:** P24, P43.

**Found by.** The simulator.

**How it showed.** In its seed 846085 at 48ad35c, with four machines. Two had lost their disks, and then all nodes restarted. One of the others could not
reach the catalog from then on. Five minutes later the recovery still waited for its two workers, and named them. No row was lost.

**Cause.** Two workers talk only if they [share a number](../evidence-of-copies.md#who-answers). The workers that called the witnesses had empty disks, and so
only the catalog's incarnation. The two that had not reached the catalog had only the origins on their disks. So they refused the callers as strangers. The workers
that had both left the calls to those before them.

**Fix.** None is safe: such a worker cannot be told from [the original of a copy](../copies-of-a-cluster.md). The reason for the wait names it, and says that it
runs but cannot reach the catalog.

**Test.** The stories `unjoined_witness` and `impaired_witness` check the wait, its reason, and that nothing is lost afterwards.

**Attempts that failed.** To go by the origins in the catalog too ended the wait, but let
[workers on a copy of the catalog join the live cluster](N-cluster-a-copy-of-the-catalog-joins-the-live-cluster.md). A witness without the catalog cannot tell such
callers from its own.
