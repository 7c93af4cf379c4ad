# N: A run stays paused beside a sound machine that was left out

**State:** fixed. **Against:** P24, P43.

**Found by.** The simulator.

**How it showed.** In its seed 840586 at 48ad35c, with three machines. One had failed twice, and was left out for a while. Another then restarted with a
damaged disk, and could not reach the catalog. Two runs took that one into their group, and paused: it could keep no checkpoint. They were still paused five minutes
later, although the machine that was left out had long been sound. Their reason named the worker and its trouble. No row was lost.

**Cause.** The worker had lost the members' names with its disk, and the catalog before it could read them again. So it knew only the workers of its epoch,
itself and the coordinator. Its own disk [takes no file](../evidence-for-the-catalog.md#files-wait-for-every-member) without those names, which left one machine for
the files that it wrote. After each failure it looked for more members, but only in the catalog. It was not replaced either, as that is for a worker which has
called a machine in vain.

**Fix.** A worker that cannot make a file durable, and cannot read the list of members, has its coordinator read that (`Fleet::refresh_or_ask`). It keeps the
names in memory alone, so its own disk still takes no file.

**Test.** The story `unjoined_writer`. Its 12 seeds all fail without the fix. Seed 840586 now passes.

**Cost.** One more call between workers. The run is still paused for some seconds, until the worker's calls to the catalog have failed. The worker learns only
of members that it lacks, and not of a new address of one that it knows.

**Attempts that failed.** None.
