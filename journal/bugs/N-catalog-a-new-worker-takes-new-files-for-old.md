# N: A worker with an empty disk can keep a deleted run's files

**State:** open. **Against:** P54.

**How it showed.** Only [by reading](attempts-changed-tests.md#the-late-fixes). It is what is left of
[new files that were taken for old](N-catalog-new-files-were-taken-for-old.md). The files stay while a member has not checked in and is not
forgotten. Nothing is lost.

**Cause.** An empty disk knows no term, so the worker lists its files only once it has learnt one. Those that it was given before count as old.

**Test.** None yet.

**Attempts.** None. The worker could take no file until it has made that list.
