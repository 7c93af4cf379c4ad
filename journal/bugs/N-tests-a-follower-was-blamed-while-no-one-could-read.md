# N: The checker blamed a follower for time in which no one could read

**State:** fixed. **Against:** none.

**How it showed.** The scenes `spilling` (seed 279802) and `replanning` (279805) failed for waits of 6.4, 6.8 and 16.8 s. Read by hand, the
records showed that other clients were refused as well. They were not kept, and the same seeds did not bring the waits back. So the situation
was staged: a follower is a version behind, and the catalog loses its quorum for 15 s with no line in the log of faults. The check counted 16.3 s.

**Cause.** P29 forbids a stall while others can read. The check counted from when any client had heard of the version, and took that to be
readable from then on, unless an outage was logged. But a storm can take the quorum, and a status can name a version that is being computed again.

**Fix.** The limit is still 5 s, and the count begins when it did. While a follower is behind, the recorder now asks every worker for the state,
again and again (`--probe`). Time is taken off only if every worker was refusing, and no client got that version or a newer one
(`tests/faults/recovery.py`). A history without probes is judged as before.

**Test.** `test_a_wait_counts_unless_every_worker_refused_the_version`, in `tests/faults/test_order_checker.py`, has 16 histories. Twelve must be
caught, such as those in which one worker serves, one is not asked, all are slow, or the follower stalls before or after the others do.
On a real fleet:

| staged | counted before | counted now |
| --- | --- | --- |
| two of three members frozen | 16.3 s | 0.0 s |
| two of three members killed | 16.3 s | 0.0 s |
| the follower is frozen for 8 s | 8.0 s | 8.0 s |
| it is frozen for 9 s, and a worker is dead | 8.9 s | 8.9 s |

**Cost.** The scenes make more reads while a follower has been behind for half a second. The tests in CI do not probe.

**Attempts that failed.** The first form of this check let three kinds of stall pass.
[An independent check](attempts-the-check-of-followers-and-the-rest-after-a-refusal.md) found and closed them.
