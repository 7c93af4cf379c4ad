# N: A recovered run could lose files if its record advanced during a round of repair

**State:** fixed. **Against:** P18, P53.

**How it showed.** In [an independent check](attempts-check-ins-and-roll-calls.md), a run came back under a recovered id after an old backup. The first
witness to return had a slow disk, the files of the last version, and an earlier record. The second brought the last record, and died. The first
then removed the only copies of some files.

**Cause.** Repair sees to several runs at once. For the recovered id it still went by the earlier record, and was removing the copies that this did not name.
For the former id it found those copies present, and so [let the originals go](N-catalog-a-recovered-run-lacks-files.md).

**Fix.** Old files are released only between two rounds (`cluster/src/repair.rs`). What a round has removed is then copied again, and the next goes by
the later record. And a copy counts only once it has been read back and synced.

**Test.** The story `advancing_record`. It failed in 2 of 30 seeds before.

**Cost.** A recovered run's files are read a few more times.

**Attempts that failed.** The first half alone still failed in 1 of 60 seeds. A listing of the disk that overlaps a removal can list the copy again.
