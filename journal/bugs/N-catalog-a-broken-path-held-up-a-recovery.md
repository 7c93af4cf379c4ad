# N: One broken path held up the catalog's recovery

**State:** fixed. **Against:** P24, P43.

**How it showed.** After a power cut, the first worker by name could not reach one other, though a third reached both. Every run
waited until one of the two was forgotten. The simulator's operator [had hidden that](T4-the-operator-forgot-too-much.md).

**Cause.** All workers left the recovery's calls to the first that answered them.

**Fix.** If that one has to wait, a worker on each of the next two machines makes the calls too. Several recoveries at once have
always been safe.

**Test.** The story `broken_path`.

**Cost.** A recovery that waits makes three times as many calls. If each of the first three machines lacks a path, it still waits.
