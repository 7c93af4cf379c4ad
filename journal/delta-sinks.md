# Delta tables as sinks

**Problem.** Scores reached the lake only through a laptop. The rule of delivery was written around twelve methods in PostgreSQL's shape, and one worker sent every row.

## One rule

A session now reads the `progress`, and moves it by `begin`, `stage` and `commit`; `mark` sets the first. The lease, the retries, the wait for a lost mark and the comparison after a restore are the same code
for both kinds. A kind says only how rows are digested, whether versions share commits, and how to word its advice. Three methods alone were the plan. `begin` stayed because a transaction counts as open,
for the lease, only once it has its lock, and because a table should be judged before files are written for it.

A run's Nth table is the connection `delta.N`. So reports, marks, `redeliver` and `retain` needed no change, and each table has its own progress.

| instead | why not |
| --- | --- |
| one connection for all tables | A run's progress would be the least of several, and a lost mark or a receipt would be of only a part. |
| a connection for each path | `${day}` in a path would leave a lease and a heartbeat behind each night. |
| leases that always stand | Every cluster would write each second for a feature that it may never use. They begin with an index key, which a restore also writes. |

## The commit

The mark is a `txn` action in the commit that adds the files, and that is made by put-if-absent. A receipt has four numbers, so it is four more. Earlier receipts, which `retain` needs, are read from old
`commitInfo`s: a `txn` can never be removed, so copies kept in that way would grow for ever.

`delta_kernel` replays the log and writes checkpoints, in the sandbox. The commit's few lines are our own, as its transaction wants a snapshot in the same process, and so a replay in a sandbox for each commit.
Between replays, one listing from the known version shows whether the log has only grown. Probing for the next file would be cheaper, but takes a log that was cleaned up for one that has ended.

Files lie directly in the table's folder, as the protocol allows. So no value becomes a path, and no partition's folder can be a link to elsewhere.

What thinking through failures added:

- A store that ignores `If-None-Match` would lose commits silently. A worker tests that before its first.
- A failure that comes with every retry, such as a NULL that the table refuses, would have left a version's files every 5 s. Files are removed unless a commit may have named them.
- The protocol reads an empty partition value as NULL. That fails the iteration, by a generated check.
- A new log in a folder of plain Parquet files would have the next vacuum remove them. No table is made there.
- A checkpoint at every 100th version, in the background, would never have been written by `baton run` without a cluster, which exits first. It is now due by the distance from the last.

## A vacuum that spares too little

A vacuum chooses its files by the table as it was, and removes them later. With a retention of next to nothing it takes a staged file, before or after the commit that names it. The table then could not be read, and the
status said that all was delivered. The format has no way to reserve a file.

| option | why not |
| --- | --- |
| Look once more before the commit; wait for an open `VACUUM START` | It only narrows the gap. `deltalake` chooses before it commits that, and Spark may commit nothing. |
| Names that begin with `_` | No vacuum would ever remove them, also after a `DELETE`. |
| A tombstone for each name, committed first | It doubles the commits, and a partitioned job does not know its files beforehand. |
| A time of change in the future | Only in a folder. |
| Take the commit back, and deliver again | `retain` may let the rows go in between, and a compaction may have merged the other files. |
| **Write the file again, under its name** | Chosen. The log does not change, so it is harmless twice, and heals old versions too. |

A commit's `commitInfo` says which batches each job had. The sink writer looks for a commit's files when it first reads that, after each `VACUUM` in the log, and at ages that grow fourfold up to an hour.
A file that is missing, and that no commit has removed, is made again and must have the same size, statistics and digest of rows. Until then the run's progress counts as the one before that commit, so `delete` and `retain` wait.

What remains: the table cannot be read for those seconds. A worker that takes over looks at the last 64 commits only. Nobody looks once the run is deleted, or `baton run` without a cluster has ended.

## An independent check

Two streams went to one partitioned table in SeaweedFS, beside another writer and a compaction, with a reader that compared every 4 s. The sink writer was killed and paused, the store cut and silenced, the catalog paused,
and the table vacuumed, each twice. All 153 versions arrived once. Then full vacuums without retention ran back to back for 25 s: files of commits were written again 14 times, and all 235 versions were right.
It was run once. Workers were not cut off from each other.

A worker that could read the table but not commit kept the lease, and left a version's files with each retry. After any failure it now first writes and removes a small file in the folder and in the log.
If that fails, a worker for which it works takes over. Both make the same trial, so a fault that they share does not send the lease round.

## Speed

`bench/delta_sink.py`: an integer, a float and a short text, on three workers of one thread and three cores of a very busy host, with the table in memory.

| rows | saved, fully optimized build | saved, development build | then delivered, development build | files |
| --- | --- | --- | --- | --- |
| 20 million | 2.5 s | 3.2; 4.4 s | 3.2; 3.5 s | 6, of 224 MiB |
| 20 million, with the first digest | 3.0 s | 4.3 s | 3.4 s | the same |
| 100 million, with the first digest | 15.3 s | 25.0 s | 11.2 s | 45, of 1,118 MiB |

The first digest of rows mixed integers and XXH3 by column. But a collision would pass another cluster's rows for this run's, so it is BLAKE3 of each row now, as for PostgreSQL. The host's load fell between
the measurements, so they do not show what that costs, and 100 million rows were not timed again.

The aim was twice the time of saving. The holder of a batch writes it, so no row crosses the network, and `_run` and `_uid` are written as one run of a dictionary's index without being looked at.
Neither was timed by itself, and nor were S3, partitions or many machines.

## Readers

`deltalake` 1.8 and Baton read the tables in the tests. Spark 4.3 with Delta 4.5 was tried once, by hand. It read every type, and found each row by filters on the statistics. It then turned on deletion vectors and V2 checkpoints,
deleted and compacted between Baton's commits, and read from Baton's checkpoint.

## What an independent check of the audit found

A file that was written again was chosen among its job's by size and statistics. Two partitions' files can have both alike, as the partition's column is in neither: rows 1 and 2 of two versions, crosswise.
One then got the other's rows. The partition's values now count too.
