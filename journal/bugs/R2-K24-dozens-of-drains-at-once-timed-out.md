# K24: dozens of drains at once timed out

**State:** mended before a42355aa, as far as one host can show. **Found by:** a day on 400 workers.

**How it showed.** 340 of 400 drains failed.

**What was tried.** 35 or 36 drains at once on 40 workers, three times, with a42355aa. 32 on 36 workers with a run under way, with
ab9d6347 and with [the rule of H4](R2-H4-a-drain-counted-on-dead-machines.md). Every drain ended. It has not been tried on 400 workers again.

**Test.** `tests/faults/test_many_drains.py`, which has not been seen to fail.

**Cost.** None, as no code was changed.
