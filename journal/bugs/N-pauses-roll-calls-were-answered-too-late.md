# N: With a slow catalog, or few survivors of a large fleet, a cut was still called an outage

**State:** fixed. **Against:** P45.

**How it showed.** In [an independent check](attempts-check-ins-and-roll-calls.md), runs said `too few workers` while other machines reached each
other. One worker was cut off, and either a call to the catalog took up to 2.4 s, or only three of 80 machines were left.

**Cause.** [A roll call](N-pauses-a-cut-off-worker-names-an-outage.md) counted as unanswered after 2.5 s by the clock. But an answer takes three calls
to the catalog. And in a large fleet the workers took turns to look, the dead ones too, so one of 80 looked only every 4 s.

**Fix.** A roll call is unanswered only if a read that began after the time for answers still finds it. That time grows with the slowest call
about it, and begins again if a read fails. A worker also looks every time while it does not reach the machine before it by name. The caller is out of
the others' reach, so that is true of at least one of them.

**Test.** The stories `slow_roll_call` and `few_survivors`. Before, the first failed in all 4 seeds with a slow catalog, and the second in 3 of 4.

**Cost.** If a call to the catalog takes over 0.2 s, a true outage is named later: after 1.25 s and six such calls, in place of 2.5 s. In a fleet of over ten,
each worker calls one neighbour twice a second. Each gap in the fleet adds two reads of the catalog a second.

**What cannot be had.** Workers that cannot write to the catalog in that time, while the caller can, look to it exactly like dead ones.
