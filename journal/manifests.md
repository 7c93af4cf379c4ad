# Manifests, and Delta tables

**Problem.** An insurer's claims are a Delta table or a folder of partitions. Baton refused both, so it needed a second copy of 3 TB.

**One manifest.** Whatever a source knows ends up in a list of `File`s: each with its identity, its partition values, its count of rows and its deleted rows.
Splitting, [pruning](pruning.md), [caching](caches-by-file.md), copies and `baton show` know only that list. A new table format adds a way to make it, and nothing else.
A list of over 64 KiB is saved on workers like a checkpoint, so a run keeps kilobytes in the catalog (`test_large_submissions.py`).

| who reads a Delta table | verdict |
| --- | --- |
| Our own replay of the log | Checkpoints alone come in four kinds. A feature that we overlooked would give wrong rows without a word. |
| `delta_kernel`, for the log and the data | A second Parquet path, without our checks of pages, our sandbox for odd ones, or our fetching ahead. |
| **`delta_kernel` for the log, and our reader for the data** | Chosen. The kernel refuses features that it lacks. We map columns and drop deleted rows. |

Nothing bounds what a log can make the libraries do, so the replay runs in a sandbox. It asks the worker for each file, so it needs no credentials, and a log cannot lead it out
of the allowed roots. The kernel's Arrow support brings aws-lc. Without it we would need our own evaluator of the kernel's expressions.

**Deleted rows are in the manifest**, and not a reference to their vector. A vacuum may remove the vector's file in mid-run, and each split would fetch it again.
The price is up to 2 bytes a deleted row.

**In a bucket, a table's files are not hashed.** Delta never writes a name twice. A reader checks the size and the count of rows, and a vacuumed file is a clear stop.
The same was first thought enough in a folder, but a machine's copy may be [stale](bugs/R2-A7-one-stale-machine-decided-a-tables-version.md) or [damaged](bugs/R2-A8-a-bad-bit-in-a-tables-file-changed-the-answer.md).

**Statistics are not in it.** They are values of rows, which the catalog must not hold, and about ten times the size of the rest.

**A long log without a checkpoint.** Of a submission over 100 commits of 70 MB in all, 46% of the processor time was the replay, and a tenth was hashing the manifest a few bytes at a time. The kernel
decodes each commit twice, and the first pass wants only `protocol` and `metaData`. That pass now skips a commit which has neither word, the log is fetched once, and the hash is fed 64 KiB at a time.
Commits are also decoded on several threads, and copied less on their way to the sandbox. On four crowded cores no gain showed through the noise, and none of this has been timed on a quiet machine.

## Round trips to a bucket

Every small run of `bench/day` is submitted over three Delta tables of 2,000 days, and reads one day. A proxy that adds 50 ms to each request showed that this listed each log three times,
fetched and replayed it, and fetched three footers, however often it had done so before. The floor is one listing for each table, as only that shows a new commit.

| the worker has seen | requests before; now | bytes | round trips in a row | the submission, once |
| --- | --- | --- | --- | --- |
| neither | 22; 16 | 4.2 MB; the same | 6; 4 | 0.47; 0.38 s |
| the tables | 22; 6 | 4.2 MB; 36 KB | 6; 2 | 0.46; 0.23 s |
| the tables and that day | 22; 3 | 4.2 MB; 2 KB | 6; 1 | 0.37; 0.09 s |

The first line is the gain of passing the first listing on. The others add a cache of 16 MiB, whose key has the ETags of that listing. It does not serve folders, where no time or size shows that a file is unchanged.
Asking only for the next commit's name would be cheaper than a listing, but would not notice a table that was made anew. Cached footers serve only the planner's guesses, so a scan still fetches its own, and then its columns.

A day of full size has a footer of 43 KB, which took a second request after the last 16 KiB: two more round trips in a submission, and one more in each piece of a scan. The first request now takes 1/2048 of a large object.
A thread that waited for its helpers' requests also kept its place among the compute threads, and now gives it up.
