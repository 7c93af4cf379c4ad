# N: Workers that had left still counted, so deleted runs came back and a small fleet stood still

**State:** fixed. **Against:** P19, P24, P43, P44, P45, P52, P54, P79.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Three workers were up, and many others had been drained or forgotten.

- With 24 forgotten, the three disks were replaced one after another. Of 48 tombstones 5 were then on no disk, and those runs came back with a backup of the catalog.
- With 70 drained, a run said `running` and stood still for minutes after a restart of all nodes.
- With 24 drained and switched off, a new run was `looking for workers` for 91 s.

**Cause.** A name stays in the list of members for good, as a recovery must know it. But the list also gave the fleet's size and its order. Only the
first 12 replicas look after a tombstone. In a fleet of over 64 only the first three read the records at once. The scheduler is the first that has not
failed a call. Each time, those could be workers that had left. The same held for those that had died and been retired without an operator.

**Fix.** `cluster/src/departures.rs` says who has left: a member that is listed as gone, or whose standing is retired or later. These no longer count
toward any pause or any threshold of size. They are passed over as the scheduler, as a recovery's caller, as keepers of spares, as helpers with digests
and as holders that a reader is sent to. Those that are gone are also left out of placements and of the addresses that clients learn, and come last among replicas.

The evidence is as it was: recoveries, enrolments, check-ins and canvasses hear the same members. A fleet can now become small again, so a process keeps
the first way in which it has caught up.

**Test.** The simulator's stories `former_replicas` and `former_members`, with workers that were drained or forgotten, and in the first also with dead ones.

**Cost.** A worker that returns is passed over until the others have read of that, which takes a second or two in a small fleet. If most of a large fleet was
retired and returns at once, its first workers read the catalog as eagerly as those of a small one. The list itself still grows, and a canvass for a run's
record without the catalog still needs an answer or a refusal from every name in it. A dead machine has a [vote on inputs](N-inputs-a-second-shared-store.md) until it is forgotten.

**Attempts that failed.** None. To drop the names was weighed and not built, as an old disk or an old catalog would bring them back without their standings.
