# What an independent check found in the check of followers' waits, and in the rest after a refused write

## [The check of followers' waits](N-tests-a-follower-was-blamed-while-no-one-could-read.md) (6dedba6b)

**Verdict.** As first written it was less strict about P29 than the old one, in three ways. They are closed.

| a stalled follower passed if | counted before | mended |
| --- | --- | --- |
| The probes failed, while other clients read the version every 2 s. | 0 of 18 s | Refusals between two reads that are less than 5 s apart excuse nothing. |
| No one probed for 10 s, between two refusals. | 0 of 18 s | A gap of over a second ends the excuse. |
| Every worker needed over 2 s to answer. A probe gave up then, and so seemed refused. This was read, not staged. | | A probe waits for 5 s, as a follower may. |

The first two are now histories in `tests/faults/test_order_checker.py`, and failed before. On a real fleet, a follower that was frozen for 8 s is charged
with 8.0 s. One that was frozen for 16 s, for 15 of which the catalog had no quorum, is charged with 1.0 s.

It still takes off time that the old one counted, as is meant: no worker gave the state, and no client got that version. A probe asks for the newest
state, so it cannot tell that an older version could have been read meanwhile. Neither check times a version that the follower never gets.

## [The rest after a refused write](N-catalog-a-full-etcd-made-coordinators-spin.md) (e52f52c8)

**Verdict.** It held. etcd's alarm was raised under four runs. Then came reads, a pause, a cancel, a kill, a frozen worker and a restart.

- etcd got at most 9 writes a second. A run went on 0.6 s after the alarm was lifted.
- The pause and the cancel were refused with the true reason.
- A read rests too if the run's watermark is behind, as it tries to raise that: `status` and `state` took 0.55 s. Twelve at once took 0.7 s, so they do not wait for each other.
- One status, under 6 s after the alarm, still said `running` and blamed a disk. In another trial, a status sent to each worker named the full etcd within the 10 s that the checker allows.
