# N: Old files waited for a retired worker once the catalog had lost its note

**State:** fixed. **Against:** P54, P56.

**How it showed.** One random seed of the simulator in 300 failed with "old checkpoints are removed". A worker was lost and retired. Then the catalog
went back in time. The recovery did not wait for that worker, but a deleted run's files did, for ever.

**Cause.** [Old files wait until every member has checked in](N-catalog-a-recovered-run-lacks-files.md), and only the catalog had the worker's note.

**Fix.** A worker that has a note when it is retired is *relieved* (`cluster/src/retirement.rs`). That is a standing, so the witnesses keep it, and no file
waits for such a worker. The catalog had all its records, and retirement has put them on two witnesses, for which files do wait.
A slow call of a recovery may withdraw a new note, so a worker reads that again after 1, 2, 4, 8 and 16 pauses, and not only after 32.

**Test.** The story `lost_note`. It failed in 2 of 2 seeds before.

**Cost.** A retirement reads the notes once, and a worker reads its own five more times after each recovery. There is one more stage in the messages between workers and in the witnesses' files.
A worker that is retired without a note must still return or be forgotten, as it may have records that the catalog never had.

**Attempts that failed.** None.
