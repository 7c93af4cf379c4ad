# Attempts to break the last plan, and rows that are sent without a copy

An independent check of [`Fallback::Piecemeal`](N-memory-one-batch-makes-too-much-for-a-step.md) and of
[the fix for huge rows](N-runtime-a-huge-row-of-a-sink-holds-up-heartbeats.md). They assume that no output and no checkpoint depends on the
size of a batch or the number of shards, and that a stage's first rows are typical. A scratch build forced the plan on any run.

| What was tried | Cases | Outcome |
| --- | --- | --- |
| Cases and random workflows, also with failing rows, in pieces of 7 rows | 450 | The same as by the usual plan, or as the interpreter says. |
| The plan in every second epoch, with kills and pauses: carried tables, streams, float sums, windows and joins | 10 | The same bits. Eight had more than one epoch. |
| Only the first rows are wide, or only the last | 3 | [A needless pause, and gigabytes spilled](N-memory-the-first-rows-were-taken-for-typical.md), fixed. |
| A sink whose wide rows sort together | 2 | [Paused in every plan](N-memory-wide-rows-of-a-sink-fell-in-one-range.md), fixed. |
| A false alarm of the new estimate, in a shuffle with waves | 1 | No row was lost. |
| The tests of joins on wide keys, at loads of 150 and more | 18 | All passed. |
| The sink with rows of 840 MB, at loads of 150 to 190 | 5 | No epoch was lost. It had two versions, not the test's four, for lack of disk. |

Both changed tests are as strict as before.

- `join_of_spilled_long_texts` has the same limit of memory, through the same first plans. DuckDB gives its answer too. It now also demands
  that the run falls back, or a change that made the first plan fit would leave it testing nothing.
- `test_a_halt_that_a_plainer_plan_has_overcome_is_not_blamed_for_a_later_pause` asserts the same. Its log shows two halts, a plan that
  overcomes them, and then a lack of room in each later plan.
