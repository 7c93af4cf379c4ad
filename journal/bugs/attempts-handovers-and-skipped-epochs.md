# Attempts to break handovers, skipped epochs, stored digests and the scrub

An independent check of five fixes and one changed test.

| what was assumed | cases | found |
| --- | --- | --- |
| a run may skip epochs without harm | 6, with the run going, paused and cancelled | [its status counted them](N-catalog-skipped-epochs-counted-as-attempts.md); fixed |
| a higher epoch makes the other run's files garbage | the same 6 | [not while the run waits](N-catalog-originals-stayed-beside-a-waiting-run.md); fixed |
| the skip takes no file from either run | the same 6 | nothing |
| digests that are stored by column pin as before | 24 runs, computed again from the catalog on empty disks | nothing |
| a worker that looks after a submission does not put it back after its delete | 25 deletes, up to 1.3 s after a large submission | nothing |
| the planted bugs of the simulator still apply | all | `no-repair` did not; mended |

The 24 runs read plain files, tiny row groups, nested columns, 301 columns, a page index, CSV, and a folder with two orders of columns, a small file and an
empty one. In half of them one bit had changed, with the file's time put back. Each of those was refused, and each of the others gave the same rows.

## Only read

- **Handovers.** We followed a restart of either side between any two steps, a peer that drains in its turn, a new term before and after the drain's last read,
  and a term's number that is used again, which its random half prevents. No order lost a file. A drain that cannot reach the catalog has its peers read the
  files again in every round.
- **The first list of old files.** Files that arrive while it is made each list the disk again. On a slow disk some may time out, and are sent elsewhere.
- **Skipped epochs.** The late record may lack its run's newest epoch, if that had saved nothing. Files of that epoch would stay until the other run passes it or is deleted.
- **The scrub.** Each range begins where the last has ended, and the last ends with our keys. So the cuts change no key that is read or compared, even if
  a revision is missing.
- **Stored digests.** Objects in a bucket have none to move, and a stream's later batches are not stored so. A damaged submission fails its own digest before it is decoded.

## The changed test

[It passes over a status that withholds an order](N-tests-a-withheld-status-was-judged.md). It demanded as much of the outcome as before, but nothing of that status. It now demands
that it says `paused`. Such a status has a lower version than a client had seen, and may say `paused` after a cancel. That is the last moment of
[an open bug](N-catalog-a-backup-of-a-cluster-of-one-machine.md), and no new one. After a recovery that has heard the witnesses, a watermark that has gone back is of an earlier term, and
gives no status at all.
