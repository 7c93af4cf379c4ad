# Attempts: the reason of a queued run when disks stall

An independent check tried to break [the fix](N-scheduler-a-queued-run-hides-stalled-disks.md) of 339eb4c. Nothing broke.

The fix assumes that the scheduler lives, that the one other worker which it asks first either answers or soon becomes a suspect, and that
a few waves of calls find two sound disks if there are two. Each case had one run at work and two in the queue, and was played once.

| What was tried | Cases | Outcome |
| --- | --- | --- |
| The worker that the scheduler asks first is frozen or killed, and the others' disks stall | 2 | The true reason within 7 s. |
| The scheduler is frozen or killed as the disks stall | 2 | The true reason within 7 s. The queue moved, and the last run became its first. |
| Every disk stalls; or both sound disks are in one machine | 2 | The true reason within 7 s. |
| Of twelve workers one has a sound disk, or two have, outside the first wave | 2 | With one, the true reason within 8 s. With two, the run stayed queued for all 25 s, as it should. |
| A resume of the run while it is shown as paused, and a list of all runs | 1 | The resume was refused with the true reason. The list named the disks for every run. |

In every case the reason was gone within a second of the disks' return. Full disks and a scheduler that drains were not tried.

The fix changed one test. It is as strict as before, has a second case, and now also checks that the reason goes and that the run begins.
