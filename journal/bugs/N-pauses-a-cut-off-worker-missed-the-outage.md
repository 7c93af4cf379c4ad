# N: In a large fleet, a worker that had been cut off missed the outage that followed

**State:** fixed. **Against:** P44, P45.

**How it showed.** In [an independent check](attempts-check-ins-and-roll-calls.md), one of 80 workers was cut off from the others, and later all
of those died. Ten seconds on, it still said of their run that it was `running`.

**Cause.** A worker of a large fleet seldom reads the records, but does so once when it loses the last other machine. Since
[roll calls](N-pauses-a-cut-off-worker-names-an-outage.md), that round changes nothing if the others answer. And it could not lose them twice.

**Fix.** It goes on calling the roll for as long as it reaches no other machine, and makes the round when no one answers (`coordinator/reconciler.rs`).

**Test.** The story `late_outage`. It failed in 4 of 4 seeds before.

**Cost.** A worker that is cut off from a fleet of over eight causes a few writes a second, even if it has no runs to see to. The last machine of such a
fleet names an outage about a second later.
