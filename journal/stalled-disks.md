# A disk that does not answer

Baton handled a disk that fails, but waited for ever for one that is silent, and its worker went on passing health checks
(H1 to H4, C21). This page has the design that ended that.

## One layer

Every call on a worker's own folder goes through `host/watched/`, on a real machine and in the simulator alike. A system
call cannot be interrupted, so a call that is overdue is only **given up**: its caller gets the error `its disk does not
answer`, and the call goes on by itself. Further calls of that kind are refused at once, until those under way have returned.
For so long the disk counts as stalled. The code above already knew how to do without a disk that gives errors.

| kind of call | overdue if none of its kind is answered for | or if it has itself waited for |
| --- | --- | --- |
| fsync, removal, listing, the probe | 5 s | 30 s |
| read of a file, counted from its last MiB | 5 s | 8 s |
| spilling, and reading that back | 8 s | 30 s |

A write gets 1 s more for each 16 MiB. Time is counted in ticks, so a process that was paused does not blame its disk. A disk
that answers after all may only be slow, so its deadline doubles, up to 64 times. Five quick answers in a row undo that.
When one was enough, the deadlines of a slow disk never settled.

The kinds are judged apart. With one breaker for the whole disk, a slow fsync on a busy host would have spilled rows refused, and
so end an epoch. With one clock for all, reads from the page cache would hide a stall of the fsyncs. The cache's writes have
the lowest priority and may starve on a sound machine, so their time decides nothing. One kind follows another: nothing is spilled
while spilled rows cannot be read back.

Each worker also has its disk take one byte every second, so that a stall shows while there is nothing to save.

## Silence is no evidence

- A write that was given up is no copy. It may still take effect, so a path has one call at a time, and none while one that
  was given up is under way. Otherwise a late write or removal could undo a newer one that has been acknowledged.
- A read that was given up does not show that the file is absent. Its worker counts as not heard, and no file of the cache is
  removed for it. If it lists the file, an epoch that is under way waits 30 s for it before the saved versions are computed again.
  Without that, disks that were only slow had a whole run computed again.
- A stalled disk vouches for nothing. Its stamp changes only if a call that was given up then fails, which a read that finds
  no file does not. At first every stall
  changed it, and a disk that was only slow then had all its files to read again.

## What the rest does

A worker says in each health check whether its disk has stalled. New epochs leave it out, unless it is the only second machine, and
if it was to coordinate it hands the run over. An epoch that is under way is not ended for it: checkpoints go to other machines, a
worker's own copy is waited for no longer than any other, and columns come from their source. Only a worker that needs
its spilled rows, or a table that it has promised from its disk, or has no memory left for what it cannot spill, ends the epoch.

A coordinator that has saved nothing for a second looks at its own disk and at one other. If either has stalled, it asks the fleet, and
pauses the run unless two machines have sound disks (`coordinator/stalled_disks.rs`).

## What is left

- A call that never returns keeps its worker left out until that is restarted, even if the folder has been mounted anew.
- A worker whose log blocks serves no request with a token, as it cannot audit that.
- A worker does not start on a disk that answers nothing.
