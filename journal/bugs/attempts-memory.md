# Attempts to break the count of memory

An independent check of the fixes for C8 to C10 and C14 to C16 ([the count of memory](../counting-memory.md)).

| what was tried | cases | what was found |
| --- | --- | --- |
| New workflows aimed at groups, windows, sorts, joins, `unnest`, sinks and carried tables, each beside an innocent run, on workers with 512 MiB | 46, of which 11 were refused | No worker died, and every innocent run was right. Four peaked at 699 to 1,264 MiB: [spilled parts were loaded unchecked](N-memory-a-spilled-part-is-loaded-unchecked.md). With that fixed the highest peak is 628 MiB. |
| Some of those on workers with 128 MiB | 8 | [A small budget was not kept](N-memory-a-small-budget-is-not-kept.md). |
| A build that stops a run's account at a random check in each of its first four epochs, and that of skipping in every epoch. Three times the run goes on with the same plan and caches, and then with a plainer plan. | 194 tests of loops, rules, inputs, skipping, caches and the examples; about 3,700 stops, only 12 of them of skipping | No rows differed. Two tests failed with the right rows: one on its count of bytes on the network, and one for a reason that was not recorded, which passed the next time. |
| Reading the allocator, the guard, and what outlives an epoch: indexes, skippers, rules, dictionaries, what threads remember | | Nothing. |
| Two tests that had begun to fail at times | 2 | [Spills through idle threads](N-memory-spills-go-through-idle-threads.md), and [three versions for each write](N-streams-three-versions-for-each-write.md). |

The watch of the hostile tests counted a worker twice while it started a sandbox, as a child shows its parent's memory until it has
its own program. That made `nested_unnests` fail at times. Such a child is now left out.

Not tried: a large innocent run beside a smaller one that grows, and memory that is charged to nobody.
