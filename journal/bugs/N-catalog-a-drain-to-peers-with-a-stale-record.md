# N: A drain handed a recovered run's files to peers that took them for garbage

**State:** fixed. **Against:** P18, P56.

**How it showed.** First [by reading](attempts-check-ins-and-roll-calls.md), and then in two stories. After an old backup, two machines paused a run at
version 1. A third had the only copies of versions 2 to 4. It drained, handed them to the two, and removed its own. The two removed theirs as well.
The versions can be computed again, so rows are lost only if the inputs are gone too.

**Cause.** To the peers the files were not [old](N-catalog-a-recovered-run-lacks-files.md), so they went by the record that they had. In one story the third
machine had given the catalog its later record, but the peers had not read that. In the other it was draining already when the backup was restored.
It could not reach the catalog, and so did not know that its files had become old.

**Fix.** One rule for each side.

- A peer keeps the files that a drain has asked it about, until it has read the run's record again (`cluster/src/handovers.rs`). The drain asks once
  more about those that it has sent, as the peer may have restarted in between.
- A worker that drains reads the term before it removes its copies (`cluster/src/repair.rs`). If another has begun, it keeps them.

**Test.** The stories `stale_peers` and `outdated_drain`. Before, they lost every copy in 8 of 8 seeds, and in 40 of 40.

**Cost.** A peer reads each file back that a drain sends it, and reads the run's record. If it cannot reach the catalog, it keeps those files until it can.
The worker that drains reads the term once for each group of files. Not measured.

**Attempts that failed.** An earlier story lost nothing in 12 seeds, as its peers could learn the record from each other. Two fixes were dropped unbuilt.
To read the catalog before each removal leaves a gap between the two, in which a drain may count on the file. To treat the files as old would keep
them for as long as any member is unheard.
