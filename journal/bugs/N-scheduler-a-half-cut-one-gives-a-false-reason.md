# N: With a half-cut scheduler, a new run wrongly says `too few workers`

**State:** open. **Against:** P45.

**How it showed.** Large packets to and from the scheduler vanished, as with a wrong MTU. A run that was then submitted began after 21 s,
whichever worker took it. For the last 13 s of those its reason was `too few workers`, though all the other workers reached each other.

**Cause.** The reason is the half-cut worker's own view, in which only its own machine is in reach. The wait is about the 20 s in which a
stuck connection is noticed, and by itself breaks no promise.

**Test.** `tests/faults/test_half_dead.py::test_a_half_cut_scheduler_does_not_say_that_workers_are_lacking` is expected to fail. It was seen
to, with "only one is in reach" while three of four machines were healthy.

**Attempts.** None.
