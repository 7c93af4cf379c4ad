# N: After a power cut, a machine that is then lost keeps the others from removing old files

**State:** open. **Against:** P54.

**How it showed.** In the simulator's seed 821716 at 339eb4c. After a power cut of all three machines, one was lost for good within seconds. The runs
went on and ended. But a file of a run's first epoch, which no checkpoint named, was still there five minutes later. No row was lost.
Seed 828481 is alike, with two machines lost.

**Cause.** By reading. Workers keep their [old files](N-catalog-a-recovered-run-lacks-files.md) until every member has checked in, as one might bring
a record that names them. The lost machine never does, and `baton forget` should end the wait. But no run waits, so nothing asks an operator for that.

**Test.** Those seeds in `tests/test_open_seeds.py` are expected to fail.

**Attempts.** None.
