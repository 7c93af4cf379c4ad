# Attempts to break the fixes for copies and identity

An independent check tried L1 to L5, L14, C1, H20 and the drains, on real processes.

**Histories.** Each had two to five machines, and a stream with a carried table. Up to three times, one machine was
emptied, replaced under a new name, restarted, drained or switched off, had half its files zeroed, or got a disk that was
dead, stalled, or failed some fsyncs of files or folders. After each fault a further version had to be acknowledged.
Straight after the last, the inputs were removed and one machine was destroyed, mostly the coordinator's. In most
histories all others were killed at that moment too, so that no repair could help. Every saved version was then read and
compared with the oracle's, and the run had to finish without its earlier batches.

| workload | histories read back | rows lost or wrong |
| --- | --- | --- |
| small tables, often with a file for each range of a sink | 200 | none |
| a carried table of 150,000 rows, and sinks of 50,000 | 40 | none |
| the small tables, on the release before the fixes | 25 | 1 unreadable, and 1 crashed a worker |

Four more histories never came to the last acknowledgement. In two, one of only two disks failed fsyncs again and again,
and the run paused and said so. In two, machines were replaced without `baton forget`, and the run waited
[without saying why](N-status-hides-a-wait-for-witnesses.md).

**Also found.** [Clients believed another cluster](N-client-believes-another-cluster.md), and
[a folder's error could be overtaken](N-host-a-folders-error-is-overtaken.md).

**Taking fixes out.** The story `bad_disk` failed in 9 of 12 seeds without L4's change of the stamp, and in 11 of 24
without L5's fix. Each failed in at least two of the six seeds that the tests run. The refusal of a stalled disk to vouch
is enough to pass that story, and so is repair's short wait, so it notices only the loss of both.

**No bug.**

- L2's script may say that three files were kept although their fsync had failed. They had been written and fsynced before
  the fault. What failed was a later fsync that had nothing to write.
- A worker that drains removes files without changing its stamp, but it answers no question about files any more.
- Evidence that is 2 s old can count a machine that has just died. That is the same as a death just after the commit.

**A second check** tried the fixes of the first. A follower went on after a power cut in which one worker's disk was emptied and the
catalog was restored or emptied (two cases, now tests). The wait for an overlapping fsync was only read, and no fault was found. Two
more cases showed [a drain that died halfway](N-drain-an-abandoned-request-refuses-others.md) and
[a death that hides a folder's error](N-host-a-death-hides-a-folders-error.md).
