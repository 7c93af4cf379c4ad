# O1: In an outage, runs that have not begun blame the queue

**State:** open. **Against:** P41, P45.

**How it showed.** With one machine left, runs that have not begun go back and forth between `paused` and `queued`, and
blame the queue. One run is running and three wait for its memory. Three of four workers freeze. From the outage's tenth
second on, the run that was running always says `too few workers`. The other three say so in about a third of their
answers. Otherwise they are `queued`, with `looking for workers`, or with "it needs about 2 MiB of memory on each of 4
workers, which the runs before it have". An operator who reads that adds memory, and does not look for dead machines.

**Cause.** A run that has paused without ever having had workers still `needs_admission`
(crates/protocol/src/record.rs). So each round of the reconciler sends it through `offer::await_turn`
(crates/coordinator/src/coordinate.rs), which shows it as queued, before `gather` pauses it again. The cause comes from
reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/waiting-runs-give-false-reasons-in-an-outage.py`, which is expected to fail:
`scripts/known-bugs O1`. `--memory` only makes the runs wait for each other.
