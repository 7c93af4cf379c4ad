# N: Just after the scheduler has changed, a new small run can be admitted without room

**State:** open. **Against:** P79.

**How it showed.** Only [by reading](attempts-changed-tests.md#the-late-fixes). It is what is left of
[a new scheduler that admitted too much](N-scheduler-a-new-one-admits-what-does-not-fit.md).

**Cause.** A small run whose first application reaches a new scheduler does not wait the 1.2 s in which that hears of the reservations.

**Test.** None fails. `a_new_small_run_does_not_wait_for_a_new_scheduler` shows the behaviour.

**Attempts.** None. To wait would delay the first small run of every cluster.
