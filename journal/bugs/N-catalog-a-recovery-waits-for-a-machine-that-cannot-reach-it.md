# N: After every node has restarted, a machine that cannot reach the catalog holds up every run

**State:** open. **Against:** P24, P43.

**Found by.** The simulator.

**How it showed.** In its seed 846085 at 48ad35c, with four machines. Two had lost their disks, and then all nodes restarted. One of the others could not
reach the catalog from then on. Five minutes later the recovery still waited for its two workers, and named them. No row was lost.

**Cause.** Two workers talk only if they [share a number](../evidence-of-copies.md#who-answers). The workers that called the witnesses had empty disks, and so
only the catalog's incarnation. The two that had not reached the catalog had only the origins on their disks. So they refused the callers as strangers. The workers
that had both left the calls to those before them.

**Fix.** In part. While a worker calls the witnesses, it also goes by the origins of those that it has heard (`cluster/src/identity.rs`). Who must be heard has not
changed, nor what counts as hearing one: see point 7 of [the design](../evidence-for-the-catalog.md#why-it-is-safe). Seed 846085 now passes.
The wait remains if no worker that has its disk reaches the catalog. It ends when one does.

**Test.** The story `unjoined_witness`, in which only that worker has a cancel. Its even seeds fail without the fix. In the odd ones no other worker has a disk, and
one of them is expected to fail in `tests/test_open_seeds.py`.

**Cost.** None. A worker that has neither its disk nor the catalog still talks to no one, and is waited for
[like a dead one](N-catalog-a-power-cut-waits-for-a-dead-machine.md).

**Attempts that failed.** To go by the origins in the catalog too ended the wait, but let
[workers on a copy of the catalog join the live cluster](N-cluster-a-copy-of-the-catalog-joins-the-live-cluster.md). A witness without the catalog cannot tell such
callers from its own.
