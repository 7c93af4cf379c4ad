# N: Twenty `stddev` calls over extreme values filled a worker

**State:** fixed. **Against:** P75, P77.

**How it showed.** Twenty `stddev` calls for each of many groups, over floats of very different sizes, took a worker to
1.6 GiB.

**Cause.** That of [C9](C9-float-sums-kill-workers.md): the exact sums of a group are on the heap, where no claim
counted them.

**Fix.** They are charged to their run, by [the general count of memory](../counting-memory.md). The run is paused.

**Test.** `tests/hostile/cases/memory/deviations_of_extreme_values.yaml`.

**Cost.** None but that of the count.
