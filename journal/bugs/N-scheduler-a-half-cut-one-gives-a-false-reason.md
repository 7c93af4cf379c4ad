# N: With a half-cut scheduler, a new run wrongly says `too few workers`

**State:** fixed. **Against:** P45.

**How it showed.** Large packets to and from the scheduler vanished, as with a wrong MTU. A run that was then submitted began after 21 s,
whichever worker took it. For the last 13 s of those its reason was `too few workers`, though all the other workers reached each other.

**Cause.** The reason is the half-cut worker's own view, in which only its own machine is in reach. The wait is about the 20 s in which a
stuck connection is noticed, and by itself breaks no promise.

**Fix.** A worker that reaches no other machine [holds a roll call](N-pauses-a-cut-off-worker-names-an-outage.md) before it says so.
The run now says `looking for workers` until it begins.

**Test.** `tests/faults/test_half_dead.py::test_a_half_cut_scheduler_does_not_say_that_workers_are_lacking`. It failed before, with "only
one is in reach" while three of four machines were healthy.

**Cost.** That of the roll call. The wait is as long as before.
