# The manual did not say that a drain lifts a restriction

**State:** fixed.

**Found by:** the first independent check of the guards.

**How it showed.** The only worker with a restriction was drained, and an outsider could read the folder.

**Cause.** A restriction lasts while a member has it ([S8](R2-S8-a-worker-without-a-restriction-lets-outsiders-in.md)). A drained worker has left as a forgotten one has, but the manual named only `forget`.

**Fix.** It names both. To keep a drained worker's restrictions would leave no way to lift them.

**Test.** The first in `tests/test_cluster_rights.py` shows the rule.

**Cost.** None.

**Later.** Now [a restriction lasts until it is lifted](../lasting-restrictions.md) (`tests/test_lifting.py`).
