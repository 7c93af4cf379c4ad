# N: A worker that is cut off gives waiting runs a false reason

**State:** fixed. **Against:** P45.

**How it showed.** Of four machines, one reaches the catalog but no other machine. Runs that wait in the queue of the other three
say `paused` and `too few workers` now and then, in 6 of 6 seeds. Whoever waits for such a run puts `queued` back when it next reads the record.

**Cause.** That worker cannot tell its own isolation from the death of all others, in which case
[it must say so](O1-waiting-runs-give-false-reasons-in-an-outage.md).

**Fix.** It asks through the catalog first, with a roll call (`cluster/roll_call.rs`). That is one entry, which any worker removes that
reaches a second machine. Only if the entry has stayed for 2.5 s is a run paused with `too few workers`. Otherwise the worker leaves
the record alone, or gives the run up if it was the coordinator. The roll call is opened while the worker still waits for silent
machines, so the two waits overlap.

**Test.** The story `cut_off_beside_a_queue`, which failed before. The story `cut_off_last_machine` shows that a true outage is still named
within 10 s, also by a worker whose earlier roll calls were answered.

**Cost.** With three machines or more, a true outage is named up to 2.5 s later. Each worker reads one entry of the catalog twice a second,
and a whole fleet no more than 20 times. A worker that is cut off causes a few writes a second while it has runs to see to.
At first the fix [failed with a slow catalog and in large fleets](N-pauses-roll-calls-were-answered-too-late.md).
