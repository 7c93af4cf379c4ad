# N: A drain may hand a recovered run's files to peers that take them for garbage

**State:** open. **Against:** P18, P56.

**How it showed.** Only [by reading](attempts-check-ins-and-roll-calls.md). After an old backup, a returning witness brings a later record of a run.
A worker that drains hands that record's files to two peers, and removes its own. If both still go by the earlier record, they may remove theirs.
The versions can be computed again, so rows are lost only if the inputs are gone too.

**Cause.** Repair takes an out-of-date record of the present term to be safe, which a late record makes untrue. And to the peers the files are not
[old](N-catalog-a-recovered-run-lacks-files.md).

**Fix.** None yet. A peer could read the catalog before it removes a file of a recovered run, or of a version beyond its record's.

**Test.** None shows it.

**Cost.** None.

**Attempts that failed.** A story cut three peers off from the catalog, let the later record return, and drained the holder. It lost nothing in 12 seeds.
Its output was small, and peers also learn records from each other, so that does not rule the bug out.
