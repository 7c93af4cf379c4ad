# N: A worker that is cut off gives waiting runs a false reason

**State:** open. **Against:** P45.

**How it showed.** Of four machines, one reaches the catalog but no other machine. Runs that wait in the queue of the other three
say `paused` and `too few workers` now and then, in 6 of 6 seeds. Whoever waits for such a run puts `queued` back when it next reads the record.

**Cause.** That worker cannot tell its own isolation from the death of all others, in which case
[it must say so](O1-waiting-runs-give-false-reasons-in-an-outage.md).

**What is left to try.** It could ask through the catalog first, with a mark in the record that a worker with company clears. That
would delay the true reason in an outage, and has not been tried.

**Test.** The story `cut_off_beside_a_queue`, which is expected to fail.
