# Attempts to break check-ins, relayed evidence and roll calls

An independent check of `check_in.rs`, `old_files.rs`, `evidence.rs` and `roll_call.rs` in `cluster/src`.

| what was assumed | cases | found |
| --- | --- | --- |
| a copy that is present when the originals are released stays | 120 seeds, in three forms | [files were lost](N-catalog-a-recovered-run-lost-files-to-a-slow-repair.md); fixed |
| the run that takes an id has as high a generation | 1 | [files stayed](N-catalog-a-recovered-run-left-its-originals.md); fixed |
| after a dead machine, power cuts and restarts of the catalog, a delete frees the disks and a drain ends | 20 seeds | nothing |
| a witness without the catalog gives back versions, orders and several pages of records, amid restarts and restores | 9 seeds | nothing |
| a roll call is answered in time with a slow catalog | 4 seeds | [a false reason](N-pauses-roll-calls-were-answered-too-late.md); fixed |
| the same if the catalog loses its quorum while one is open | 4 seeds | nothing |
| the same with three survivors of 80 | 20 seeds | the same false reason; fixed |
| a worker whose roll calls were answered notices the outage that follows | 4 seeds | [not in a large fleet](N-pauses-a-cut-off-worker-missed-the-outage.md); fixed |

**Only read.**

- A relay writes what the witness's own promise would have written, by the same rule. All pages come from one process, and its progress is from before the first.
- A full catalog refuses a roll call, and the outage is then taken for true at once. An entry that is stale or restored is answered like any other, or stays if no one can.
- A worker that drains may hand a recovered run's files to others that still go by an earlier record of it. No case was made for that. It would take a large
  output, an old backup, and two receivers that learn nothing from the catalog meanwhile.
- A member that dies between a recovery and its check-in holds up `drain` and old garbage until it is forgotten. That is [a recorded cost](N-catalog-a-recovered-run-lacks-files.md).

**The tests that had been replaced** check as much as before, but for one wait for a successor's return, which is back. The 5 s in which nothing may be removed
now begin only once the workers have checked in.
