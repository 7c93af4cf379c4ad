# Attempts to break the fallback to plainer plans

An independent check of the fixes for C3 to C7 and H29 to H32. It found no wrong row and no other failing version.

A scratch build cut every evaluation into two to five pieces, cut cached columns at odd rows, and ended a run's first
epochs at random moments, each time with a random one of the three fallbacks or the optimized plan.

| What was tried | Cases | Outcome |
| --- | --- | --- |
| `test_cases.py`, `test_errors.py` and `test_random.py` (seeds 7000 to 7089) on that build, most on six kinds of cluster, with about 6,900 forced changes of plan, 4,700 of them after a saved version | 713 of about 740; time ran out | All as expected, against the oracle. |
| Fault tests on that build: kills, freezes, sinks in ranges, streams and replays | 19 of 41; time ran out | 18 passed. `test_a_run_waits_for_replicas_that_boot_late` failed while the scratch build kept ending its replays. That was not examined further. |
| Keys and arguments of 2.5 kB and of 10 kB in 13 operators, from 1 file and from 40 | 52 | The last row agreed wherever both finished. With 10 kB (400 MB of keys, workers of 512 MiB) six pause either way. [A window's `ORDER BY` paused from one file and finished from 40](N-memory-files-decide-whether-a-window-pauses.md), which was fixed later. |
| A slow filter that is moved below a join, and then a further halt or lack of room | 4 | [Two bugs](N-fallback-a-halt-outlives-its-plan.md), fixed. |
| Wide tables that are broadcast, with and without `BATON_STRATEGY=shuffle` | 2 | [One bug](N-fallback-a-wrong-broadcast-pauses-a-run.md), fixed. |
| A plan without rules that might go on for hours in place of a pause | 1 | It paused. |

Not tried: a fallback plan that is too large to plan, and fallbacks together with the conditions of pauses, beyond
`tests/hostile/test_fallback.py`.

**The tests that the fix changed.** `test_a_run_that_outgrows_its_workers_is_paused_alone` now demands a second pause
for room, which is stricter, but no longer bounds the epochs before it. `test_values_that_are_too_large_together_pause_their_run`
allows one epoch for each plainer plan in the logs, so any other lost epoch still fails it; it sets no bound on those plans.
