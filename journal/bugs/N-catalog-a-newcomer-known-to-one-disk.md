# N: A machine that had joined the survivor of two was known to one disk

**State:** fixed. **Against:** P49, P51, P52.

**How it showed.** One of two machines is down, a third joins, and a cancel is acknowledged. The survivor's disk and the catalog go
back, and the dead machine returns while the newcomer is away. The run went on, in 12 of the 20 seeds with two machines. It did so
with two newcomers too.

**Cause.** One witness was enough to vouch for a new worker if only one machine was unaware of it. That took the witness's disk
to be current, which is the mistake of [L11](L11-an-old-disk-vouches-for-an-old-catalog.md).

**Fix.** One machine may be unaware only if two that every recovery knows have noted the name, or if the name has enrolled before.
The catalog has a note of those that have (`cluster/src/enrolled.rs`). Otherwise the new worker says for whom it waits.

**Test.** The story `unknown_witness`, and
`tests/faults/test_forgetful_catalog.py::test_a_new_machine_joins_the_survivor_of_two_once_the_dead_one_is_forgotten`.

**Cost.** In a fleet of two, a replacement with a new name counts only after `baton forget`. One with the old name needs no command.
Each worker has one more key in the catalog, and reads it once in each term.
