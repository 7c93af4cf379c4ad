# H15: A restored catalog undid `drain` and `forget`

**State:** fixed. **Against:** P43, P56.

**How it showed.** Two workers were drained or forgotten, and the catalog was restored from an earlier backup. Its next restart
waited for them.

**Cause.** That a worker had gone was only a flag in its entry, and the catalog's old entry replaced the one that the workers
remembered.

**Fix.** It is now a standing, which only rises, is kept on the witnesses' disks, and is given back to the catalog in a
recovery: see [the rule](../evidence-for-the-catalog.md).

**Test.** The story `long_dead`.

**Cost.** A drain now confirms every record on two other machines, and not only those that the worker kept.
