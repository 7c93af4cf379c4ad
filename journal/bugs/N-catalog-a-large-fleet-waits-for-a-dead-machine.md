# N: In a fleet of over 64 workers, one dead machine and a restart of the catalog stopped every run

**State:** fixed. **Against:** P24, P43.

**How it showed.** One of six machines with 11 workers each died, and the catalog alone restarted. No run moved until `baton forget`. With
64 workers the run went on after 2 s.

**Cause.** A recovery may do without a machine only if all others have [caught up](../evidence-for-the-catalog.md). In a large fleet none
counted as such, as each would have had to compare every record in each recovery.

**Fix.** Every worker catches up, in any fleet. In a large one it first draws a serial, and a recovery has only the latest on three machines
compare every record. Point 6 of [the proof](../evidence-for-the-catalog.md#why-it-is-safe) says why that is enough.

**Test.** The simulator's story `large_fleet`, in which the witnesses that survive have been started from old disks;
`in_a_large_fleet_the_last_to_catch_up_must_have_given_all_its_records` in `protocol/src/quorum.rs`.

**Cost.** Each worker of a large fleet makes one more write to the catalog when it starts, and reads every record sooner than it did. So
that they do not all read at once, each waits at random: by the formula, up to 8 s with 400 workers and no runs, 28 s with 1,000 runs, and never
over five minutes. Until then it counts as started from its disk, and a recovery waits for every machine. So it does if all three of those machines
die or are forgotten between its two rounds. The load has not been measured, and nothing has been run with 400 workers. The messages of a
recovery have changed.

**Attempts that failed.** One was weighed and not built: to have a fixed few read every record. What they had read would say nothing of a witness
that restarted later, from an old disk.
