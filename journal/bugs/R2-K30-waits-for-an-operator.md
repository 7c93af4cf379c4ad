# K30 and K31: waits for an operator, after a restart and without most reference machines

**State:** required. **Found by:** the project's own documents.

**K30.** After a restart of the whole catalog with more than `f` machines dead, or with an empty disk beside a dead one, all waits. The dead
machine may be the only one that knows of an acknowledged write, so going on could undo it. [The fault model](../../docs/guarantees.md#the-fault-model)
demands the wait. Every command names the dead workers and `baton forget`. No status says beforehand when an emptied machine counts again, and none is promised.

**K31.** Without more than half of the reference machines, no folder is pinned. The absent half may see other files, and two halves that
both went on would give two answers. The refusal, and a stream's reason, name the machines and `baton forget`.

**Test.** The first two of `tests/faults/test_required_waits.py` read the advice, follow it, and get the right rows.

**Cost.** None, as no code was changed.
