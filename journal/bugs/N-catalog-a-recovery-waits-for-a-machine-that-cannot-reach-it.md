# N: After every node has restarted, a machine that cannot reach the catalog holds up every run

**State:** open. **Against:** P24, P43.

**How it showed.** In the simulator's seed 846085 at 48ad35c, with four machines. Two had lost their disks, and then all nodes restarted. One of the others could not
reach the catalog from then on. Five minutes later the recovery still waited for its two workers, and named them. No row was lost.

**Cause.** Not traced. Those workers were up, but had not joined the cluster. The wait is that [for a dead machine](N-catalog-a-power-cut-waits-for-a-dead-machine.md),
but here the evidence was within reach of their peers.

**Fix.** None. To let that machine reach the catalog should end the wait.

**Test.** That seed in `tests/test_open_seeds.py` is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late for a change to the recovery to be tested.
