# Failure B: iterations 37, 38 and 39 at once

A workflow with `in_flight: 3` runs three iterations at the same time, each with its own version of the loop's state.
This entry describes the test that forces such an overlap and shows that no row meets another iteration's state. It is
the second of three failure scenarios, A to C, that the first design had to survive.

**Problem.** When iterations overlap, a row on the wrong side of a boundary meets its neighbour's rules. A test can pass
without showing anything: the iterations may never have overlapped, the rules may be too alike for a stray row to
matter, or an operator in the middle may err where the sink cannot see it.
[versions-in-markers.md](versions-in-markers.md) has the design; this is how it is checked.

- **The overlap is forced, and read from the trace.** One worker is frozen after version 36, which holds 37 open while
  the others go on. The moment is the first at which an operator is through with rows of 39. A version counts only if
  operators worked on its rows both before and after that moment, in one epoch.
- **Every version differs.** In `tests/cases/traced/overlap.yaml`, version v flags the claims whose id leaves a remainder
  below v, and weighs them v. The filter, the join, the aggregate and the window each copy the weight that they saw into
  their rows. Every step is a sink, and is compared with the oracle.
- **Every operator is audited.** Each lane logs the digest of the state that it was given. A version must have one digest
  on all workers, and from version 3 on no two may have the same.

`bench/failures overlap`, at 85f1098, on four workers:

| run | at once | operators audited | rows into them | with another version's state |
| --- | --- | --- | --- | --- |
| 1 | 37, 38, 39 | 36 | 13,113,125 | none |
| 2 | 37, 38, 39 | 36 | 13,113,127 | none |
| 3 | 37, 38, 39 | 36 | 13,113,125 | none |

The digests are the engine's own word, so they are the weaker half: they would not show a stage that has the right state
and reads a neighbour's *table*. The copied weights would. With that bug planted, all 300 seeds of the simulator fail
([simulator.md](simulator.md)).

**Test.** `test_b_iterations_37_38_and_39_overlap_and_no_record_meets_two_versions`.
