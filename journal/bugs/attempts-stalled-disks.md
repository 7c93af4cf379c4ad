# Attempts to break the fixes for stalled disks

An independent check of H1 to H4 and C21 ([the design](../stalled-disks.md)). It found three bugs, all fixed, and no lost data.

| what was tried | cases | outcome |
| --- | --- | --- |
| late writes and removals against newer writes, records, promises, repair and pending names | by reading only | nothing |
| `pread` or `pwrite` of spill files hangs: on one worker of three, one of two, and all | 6 | [epochs without end](N-host-unreadable-spills-ended-every-epoch.md) |
| a worker starts again, and its records or checkpoint files hang | 3 | [no reason](N-host-unreadable-records-had-no-reason.md) |
| every fsync takes 6 s; a stall of 7 s; three stalls in a row; all workers frozen for 12 s in an fsync | 4 | no stall stuck, no epoch ended |
| `faults.ordeal spilling` | 1 | no broken promise |
| the story `slow_disks` | 300 seeds | [4 failed](N-store-a-late-answer-put-all-files-in-doubt.md); none with the fix |
| new random seeds, with that fix | 3,350 | none failed; 200 more were cut off after 45 s on a loaded host, with no verdict |

With the deadlines taken out, `one_stalled_disk` fails for 20 of 20 seeds, `stalled_disks` for 12 of 12, and `stalled_bystander` for 7 of 8.
`slow_disks` passes, as it guards against harm from the deadlines. On the build from before the fixes, five of the seven cases of
`test_stalled_disks.py` failed, and the other two were cut off unfinished.

**No false alarms.** At 24b9b77, `calibrate` ran three times on 200 million synthetic claims, with 64 workers, three etcd members and no
fault. The host had 32 cores, and a load average of 210 to 340. Each run took one epoch.

Seen, and left as it is:

- Until a stall is noticed, from about its second 2 to its second 6, a run may say `too few workers` and mention `baton forget`.
- A listing that hangs while others are answered is given up after 30 s. Until then its worker is given work.

Not tried: a log on the stalled disk.
