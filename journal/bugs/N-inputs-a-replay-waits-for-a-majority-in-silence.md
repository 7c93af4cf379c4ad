# N: A replay waited for lost machines, and readers of an ended run were not told

**State:** fixed. **Against:** P18, P20, P45.

**How it showed.** In the simulator's seed 829899 at 339eb4c. A run over a stream had failed, three of five machines did not answer, and no copy of one of its files was in reach.
Its replay began anew every 2.5 s, and ended each time because most machines must compare a batch. Readers were told for five minutes that the versions
are computed again. The status had only the run's own error.

**Cause.** There were two.

- A replay pinned each old batch as if it were new, by a vote. It needs none: the digest in the run's record covers the batches, so a replay
  from other batches is never saved. A batch that most machines had removed was not read either.
- A coordinator says what it waits for in the run's `reason`. A run that has ended or is held keeps its own reason there, so the word was dropped.
  Readers heard only of replays that had been given up. They heard nothing of a lone machine, full disks, an unreadable input or a quarantine.

**Fix.** A replay still tries the vote, as that finds the right copy. If the vote cannot be decided, the coordinator reads the batch as it sees it
(`coordinator/src/old_batches.rs`). If the result then differs, it is not saved, and the replay waits until the vote can be decided, and says so.
A replay that waits for a batch to come back goes on once one worker sees it.

Whatever is reported of a stopped run during its replay now goes into the record's `replay_reason`. Readers get it with each refusal.

**Test.** The five in `tests/faults/test_replays.py`. Each fails without the fix.

**Cost.** The run's record has another field and another kind of pause. So the protocol's version is 10, and the disk format 8. A replay from a stale
copy is work in vain, once. As any run over a folder does, a replay may wait while only one machine can read the batch. Its readers are told so.

**Attempts that failed.** None.
