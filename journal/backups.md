# Backups

**Problem.** There was no backup. Copies of the nodes' folders are of different moments, need the same fleet to be opened, and have the
original's identity. A backup must be taken while runs save every 400 ms and remove the files that they replace.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Who copies? | The client, through the HTTP API. | Workers would be faster together, but each would need the right to write to the place, and a folder would have to be shared. |
| Of which moment? | Each run at one saved version of its own. No run needs another's files: a fork and a captured table have copies. | One moment for all would stop every run's removals for the whole backup. |
| What is new? | A blob is named by its digest, and is read back before a backup counts on it. | A log of changes since the last backup is one more thing that can be lost. |
| A run that replaces its files faster than they are copied? | It is tried as listed. Only if a file is gone is its head pinned in the catalog. | To pin each run takes two confirmed writes for every run that has ended. |
| Which files cannot be computed again? | Those that the record and the submission name: amendments, a fork's first checkpoint, copies of inputs. | The first version asked every worker which such files it had. With one holder wiped and another silent, it left a file out and reported success. |
| Into what is it restored? | A new cluster that is running, of any size. Files come first and the record last, so the command can be repeated. | To write the nodes' folders would tie the backup to one fleet and one disk format. |

The workers' client for S3 gives up after 10 s of silence, which an upload over a slow link exceeds. So a backup waits for five minutes, and has
no circuit breaker. That was a wrong guess at why the first upload to SeaweedFS timed out: the client had only ever read, and sent no body.

## A database that is ahead of the backup

The original may have delivered versions that the backup lacks. The restored run computes them again, and gets other rows if a batch
has changed or an amendment is missing. To go on after them would leave a table that no run has ever produced.

- To compare the rows in the tables needs `SELECT`, and users delete or change rows that they have reviewed.
- So each transaction adds a digest of its rows to a *receipt* in `baton_progress`, which needs no new right or column. A restored cluster digests
  its own rows for the same versions, and takes over only if they agree. The price is one more statement for each version.
- The digest is a XOR over rows, so it does not depend on how they are cut into batches. At first two sinks with the same rows cancelled
  each other. Now each sink's share is hashed with its position and version.

## Removing old backups

`--keep N` removes the older backups' own files, and then every blob that no other names. By default nothing goes, as a backup may be the only copy of a deleted
run. For the same reason nothing goes after a backup that has left a run out.

Another backup may just have found a blob in the place, and so not copied it. To spare young blobs would not help that one, as it may be old. So each backup holds a lock in
the place, and one with `--keep` must be alone. A lock is a file that is written every 5 s. After two minutes by the place's clock another may remove it, and its holder then fails.

## What makes a backup count

Its root is [only ever created](bugs/R2-B4-a-slow-backup-replaced-a-later-one.md), and says [whose it is](bugs/R2-B1-a-copy-removed-the-originals-backups.md).
Its list says [what it lacks](bugs/R2-B6-a-failed-backup-was-restored-as-whole.md). The pin of one that is killed [lapses](bugs/R2-K39-a-killed-backups-pin-stayed.md).
