# N: A worker with an empty disk could keep a deleted run's files

**State:** fixed. **Against:** P54.

**How it showed.** First [by reading](attempts-changed-tests.md#the-late-fixes), and then in a story. It was what was left of
[new files that were taken for old](N-catalog-new-files-were-taken-for-old.md). A member was lost before it had checked in. Others joined, were given
a run's files, and kept them after its delete. Nothing was lost.

**Cause.** An empty disk knows no term, so the worker listed its files only once it had learnt one. Those that it was given before counted as old.

**Fix.** A worker makes that list before it takes its first file. If it knows no term, it reads the present one from the catalog (`cluster/src/old_files.rs`).

**Test.** The story `unheard_member`. It failed in 17 of 40 seeds before.

**Cost.** A worker's first file may wait for a read of the catalog and a listing of the disk. One that has never known a term takes no file while it
cannot reach the catalog.

**Attempts that failed.** One was dropped unbuilt. To say that an empty disk has no old files is unsafe, as the catalog may go back in time between the
first file and the first term that the worker learns.
