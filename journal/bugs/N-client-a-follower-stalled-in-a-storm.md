# N: In a storm of faults, a follower waited 9.9 s for a version that others had seen

**State:** fixed. **Against:** P29.

**How it showed.** Once, in a storm of the scene `spilling`. The checker allows 5 s. No row was wrong. The host had two to seven times
as many runnable threads as cores.

**Cause.** That storm cannot be replayed, so it is not known which wait it was, or whether it was only the load. The follower's path was
read instead. A worker that passes its health checks can hold a request for a page for these times, and they add up:

| the worker waits for | at most |
| --- | --- |
| a new version | 1 s |
| the catalog | about 3 s a call |
| room for the answer | 5 s, twice |
| the witnesses | 2 s |
| a copy on a stalled disk, or behind a stuck connection | about 5 s, or 20 s, for each file in turn |

The client covers all of those by asking others after 1.5 s. But that ran out, in four ways, and the follower then waited for a stuck
worker for up to 30 s, or for a frozen one for up to 12 s:

- Each worker was asked for its role only once. One that was down, frozen or starting at that moment was never asked again.
- There were three hedges in all. A short outage used them up, and a worker that had failed was not tried again.
- Four stuck workers hid all others.
- After many failures a frozen worker is waited for 6 s. That was done twice in a row, while no worker that had come back was noticed.

**Fix.** Hedging goes on for as long as an attempt is open (`client/hedge.rs`): one more a second, with at most eight at a time. Workers that
gave no role, or failed, are asked again every half second. The second wait for a frozen worker is 1 s.

**Test.** `crates/client/src/hedge/tests.rs` has a case for each of the four, with scripted workers that hang for good.

**Cost.** A fleet that takes over 4 s to answer gets up to eight copies of a read, where it got four. The coordinator and the run's workers
are asked first, but a follower can still wait over 5 s if the five best placed are all stuck.
