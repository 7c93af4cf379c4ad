# C9: Memory is not counted for grouped sums of floats of very different sizes

**State:** fixed. **Against:** P75, P77.

**How it showed.** A grouped sum of floats of very different sizes takes memory that nothing counts, and kills several
workers at once. Three workers have 512 MiB each. The workflow sums five floats for each claim, ten times over. If the
floats are alike in size, the run finishes or pauses within the budget. If they range from 1e-300 to 1e300, the workers
pass three times their budget within seconds. The test stands in for the kernel, and kills a worker at that size.

**Cause.** `Call::held_bytes` in crates/operators/src/aggregate/call.rs counts 8 bytes for each column of a group's
state. A `FloatSum` (crates/functions/src/exact/float.rs) also owns a `BigSum` of up to about 600 bytes on the heap, and
the trait `Accumulator` has no way to report that. `Claim::resize` in crates/runtime/src/executor/allowance.rs looks at
the real size of the process only once the counted bytes are near the limit.

**Fix.** What an accumulator really allocates is charged to its run, by [the general count of
memory](../counting-memory.md). Each step of each aggregate call begins with a check.

**Test.** `tests/hostile/cases/memory/sums_of_floats_of_all_sizes.yaml`.

**Cost.** An aggregate does not spill, so such a run is paused.
