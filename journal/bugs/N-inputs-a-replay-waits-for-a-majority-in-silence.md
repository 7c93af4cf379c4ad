# N: Readers of an ended run are not told that its replay waits for lost machines

**State:** open. **Against:** P18, P45.

**How it showed.** In the simulator's seed 829899 at 339eb4c. A run over a stream had failed, three of five machines did not answer, and no copy of one of its files was in reach.
Its replay began anew every 2.5 s, and ended each time because most machines must compare a batch. Readers were told for five minutes that the versions
are computed again. The status had only the run's own error.

**Cause.** By reading the log. The replay asks for a vote on the batch, and the reason that names `baton forget` goes only into the workers' logs. To forget
the lost machines should end the wait.

**Test.** That seed in `tests/test_open_seeds.py` is expected to fail.

**Attempts.** None.
