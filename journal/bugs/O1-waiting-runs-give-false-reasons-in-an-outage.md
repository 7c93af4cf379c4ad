# O1: In an outage, runs that have not begun blame the queue

**State:** fixed. **Against:** P41, P45.

**How it showed.** With one machine left, runs that have not begun go back and forth between `paused` and `queued`, and
blame the queue. One run is running and three wait for its memory. Three of four workers freeze. From the outage's tenth
second on, the run that was running always says `too few workers`. The other three say so in about a third of their
answers. Otherwise they are `queued`, with `looking for workers`, or with "it needs about 2 MiB of memory on each of 4
workers, which the runs before it have". An operator who reads that adds memory, and does not look for dead machines.

**Cause.** Only a run that had been admitted looked for a second machine. One that had paused went through the queue again in each round
of the reconciler, and was shown as queued meanwhile.

**Fix.** Whoever waits in the queue for a run calls another machine once a second. If none answers, the run leaves the queue and pauses
with `too few workers`. It joins the queue again only when one does. The record now says whether a run has been admitted, so those
that were paused in the queue do not all begin at once afterwards.

In a large fleet the last worker read the records too seldom to pause anything in time. So each worker of more than eight calls one
other machine once a second, and reads them at once if it finds itself alone.

**Test.** `tests/faults/test_pauses.py::test_runs_that_have_not_begun_name_an_outage_and_not_the_queue`. The story `lone_bystander`.
The checkers of the fault tests
and of the simulator now [demand the true reason](T3-any-reason-passed.md) in every outage.

**Cost.** One small call a second for each queued run, and for each worker of a fleet of over eight. The order of the queue does not outlast such an outage.
