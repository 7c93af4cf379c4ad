# N: A coordinator that could not enrol kept a run paused

**State:** fixed. **Against:** P24.

**How it showed.** Seed 10396 of the simulator, at commit d7ec7b8a. The path between two of three machines was broken after a power cut, and
one of the two was forgotten so that the catalog could recover. It could not enrol again, as the other did not have its name. It then
coordinated a new run, which stayed paused for as long as the path was broken.

**Cause.** A run's first version waits until two witnesses have its record. This coordinator was none, and reached only one machine that was.
The third machine reached two, but a coordinator kept its office for as long as it renewed its lease.

**Fix.** The same as for a coordinator that reaches too few disks, which came just after that commit (`coordinator/src/obstacles.rs`). One that
has waited for 5 to 10 s makes way if others reach members that it does not.

**Test.** The story `unenrolled_coordinator`.

**Cost.** None beyond that fix's.
