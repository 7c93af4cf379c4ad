# N: A run stays paused beside a sound machine that was left out

**State:** open. **Against:** P24, P43.

**How it showed.** In the simulator's seed 840586 at 48ad35c, with three machines. One had failed twice, and was left out for a while. Another then restarted with a
damaged disk, and could not reach the catalog. Two runs took that one into their group, and paused: it could keep no checkpoint. They were still paused five minutes
later, although the machine that was left out had long been sound. Their reason named the worker and its trouble. No row was lost.

**Cause.** By reading the log, and not traced in the code. A worker that answers its peers is taken into a group although it has not joined the cluster. The paused
epoch then asks only that worker to keep its checkpoint, and never the machine that was left out when it began.

**Fix.** None. To let that worker reach the catalog, or to stop it, should end the wait.

**Test.** That seed in `tests/test_open_seeds.py` is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late for a change to the choice of workers to be tested.
