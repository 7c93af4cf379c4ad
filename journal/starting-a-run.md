# The time before the first iteration

Between `baton submit` and the first iteration, a workflow is checked, saved, admitted and planned. For a small run over
data that is already in memory, that is much of the wait. This entry says where the time went, and what was shortened.

**Problem.** A second run over the same claims finds its tables made, and still took 35 ms to start iterating: 8.5 times
sooner than the first, where 10 was asked. Log lines at each step showed this, for one run of calibrate on a busy host:

| step | ms |
| --- | --- |
| look for a run with that id; pin the inputs | 1.0, 1.3 |
| compile | 4.8 |
| plan twice, only to size the run for admission | 1.2, 3.0 |
| write the submission, and the record | 2.5, 1.8 |
| read the record twice, ask the scheduler, call the worker group, claim the epoch | 3 to 8 |
| every worker compiles and plans | 9.4 |
| version 0 | 1.5 |

**Options.**

1. *Send the graph or the plan to the worker group.* Not built. They hold DataFusion's functions, scalars and frames, none of which
   has a serial form in the crates that we use.
2. *Write the submission while it is compiled.* Not built. A workflow with a mistake would leave files that no record names.
3. *Make compiling faster.* Its profile is flat, and nearly all in DataFusion.
4. *Tell the worker group early.* A run that will take the whole fleet knows its worker group before it is admitted. So the worker group compiles and
   plans while the receiver checks and writes. A wrong guess at the sizing costs only the plan.

**Chosen: 4** (e81512c), with three small things. The id is looked up during the check. The two plans for admission are made
side by side, one of them without a search. And the receiver coordinates from the entry that it has just written; if that is stale,
the claim's compare-and-swap fails. Every write and every fsync is still there, in the same order.

Five turns on a quiet 8-core machine: 10 million claims, 4 workers, 20 iterations. It was timed from the trace as
`bench/cluster second-run calibrate --claims 10m` does, but the answers were not checked.

| | the first run iterates after | the second |
| --- | --- | --- |
| b44b8d8 | 219 ms (128 to 288) | 19.4 ms (18.4 to 22.0) |
| 68e613c | 224 ms (117 to 268) | 12.0 ms (10.5 to 13.7) |

That machine is faster than the host of the first figure: there the old code would have passed, by its medians. Turn by turn
the new code's ratio is 10.0 to 21.8, and the old code's 6.6 to 14.6.

On the 16 cores of the first figure the aim is **still missed**: at 76f68c9, 22 ms against 168, which is 7.6 times. The second run had
taken 35 ms, but the first has become faster too.

**Left.** A run on a part of a fleet, or on 48 workers and more, is compiled twice in a row as before.

**Since then** the worker group is told only after the workflow's dry run, because one hostile workflow could otherwise kill all of
it. [limits-on-compiling](limits-on-compiling.md) has what that costs.
