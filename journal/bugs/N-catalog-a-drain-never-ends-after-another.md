# N: A drain never ends after another worker was drained, restarted and taken away

**State:** open. **Against:** P56.

**How it showed.** In the simulator's seed 821505 at 339eb4c. `w4` was drained, restarted with a damaged disk, and was taken away as drained 0.3 s later.
`w1` was draining and had restarted too. Its drain had not ended five minutes after the last fault. All runs had ended, and no row was lost.
In seed 825781 a drain did not end either. There one machine had been lost for good, and another had come back empty. That may have another cause.

**Cause.** Not traced. A worker that drains keeps its [old files](N-catalog-a-recovered-run-lacks-files.md) until every member has checked in or is
relieved. We suspect that `w4` had become a witness again when it was taken away, and so is awaited. `baton forget w4` should then end the wait.

**Test.** Those seeds in `tests/test_open_seeds.py` are expected to fail.

**Attempts.** None.
