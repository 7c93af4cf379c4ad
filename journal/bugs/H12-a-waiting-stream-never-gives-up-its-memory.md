# H12: A waiting stream keeps its memory after a restart

**State:** open. **Against:** P79.

**How it showed.** After any failure, a run that waits for its stream's next batch keeps every large run behind it in
the queue. A daily run joins each day's batch to the claims. It has saved version 1, and waits for tomorrow's batch. One
of its workers is restarted ("restart one: just do it"), so it goes on in a new epoch. Another analyst then submits a
run that does not fit in memory beside it. That run stays `queued` until the next batch comes, be it a day later or
never, although all the workers are idle. Without the restart it is admitted after 30 s. (Even then the next such run
waits 300 s, as the daily run has come back from the queue in an epoch that has saved nothing. The test does not check
that.)

**Cause.** `yield_reservation` (crates/coordinator/src/epoch.rs) gives way only if THIS EPOCH has saved a version. The
scheduler has a way out for a run that saves nothing (`TURNS_TO_OVERSTAY`), but only while `prepared_at` is unset, and
`Scheduler::hear` (crates/protocol/src/admission/scheduler.rs) carries `prepared_at` over from the earlier epoch. So the
run is asked to yield for ever, never does, and is counted for ever. `ask_to_yield` also keeps picking this same run, as
it has sat longest. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/a-waiting-stream-never-gives-up-its-memory.py`, which is expected to fail:
`scripts/known-bugs H12`. The workers have --memory 256MiB so that 3 million rows are enough; any budget does the same
with larger inputs. Nothing else is set. The control is the same history without the restart. PATIENCE_S=420 in the
environment shows that the wait also outlasts the 300 s after which the scheduler stops counting a run that has saved
nothing.
