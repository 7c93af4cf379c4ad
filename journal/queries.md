# Queries

## The problem

Someone who tried Baton as a new user could not look at the data. There was no command for one query, no `DESCRIBE`, and `LIMIT 5` was refused. So the exploring happened in another
engine, with other types and other answers. The aims: on a standing cluster a small query in 20 ms, the first five rows of any table in 50 ms, and twenty million rows in Python within twice
DuckDB's time. Through a run's sink, those rows took eight times DuckDB's.

## What runs it

| option | why not, or why |
| --- | --- |
| DataFusion in the client | A second engine: other sums, casts and errors than the workflow that comes of the exploring. No rights, no audit, and no data that only workers reach. |
| A scratch run, as for `preview` | It exists. But it writes a submission, a record, a claim, a checkpoint and a tombstone for each query, each synced on several machines, and its rows are sorted and written to three disks. Tombstones stay for good. |
| **An epoch without a record** | Chosen. The runtime never knew of the catalog. |

The worker that is asked makes a `RunRecord` that only it has. With that, the coordinator's own functions choose the workers, size the plan, fall back to plainer plans, share out the splits
and hold Loop End. `coordinator/query.rs` has only what differs: no lease, no saver, and nobody who takes over. If that worker dies, the client asks another. A crash is held against a run in the
catalog, which a query cannot use. So the coordinator gives up after four failed epochs, and the client after three lost nodes.

A query over less than two workers' worth of rows runs where it was asked, without the scheduler. Any other is admitted like a run.

## The rows

The whole answer is computed before a row is sent. The engine does that anyway, as a sink is a table. It has two good effects: an error in the last row comes in place of all rows, and a failure during
all the costly part is followed by another epoch. The price is that an answer must fit the workers' memory and disks, like any table of a run.

With `ORDER BY`, the sinks' sample sort does the work, with directions, and with the keys as hidden columns. Its ranges stay in their owners' spill buffers, and are fetched in order.
Without one, a small answer is sorted by its columns, as that costs nothing, and a large one stays where it was made. Its order may then differ between two tries, though its rows do not.

An answer ends with a frame that says so, or over plain HTTP with the last chunk. So a cut connection is never taken for the end.

## The first rows

`LIMIT` without an order takes the least rows by all columns, so it has one answer. That reads everything. But if only projections lie between the limit and an input, any rows of that input will do.
Then the input is pruned to its first rows, by the mechanism that prunes row groups, so only those are pinned. The count of rows is part of the file's identity, and so of every cache's key.

Rejected: stopping the scans once enough rows have come. The answer would depend on timing, and pinning would still have read every byte first.
Also rejected: capturing the first rows as a small Parquet file, which would have been synced to three machines.

## Data frames

Sending a frame in the request would have met the 12 MiB limit on a body, and needed a place for it on the workers. Instead an absolute path has a data root of its own, as the files of an Iceberg table
already had. Python writes the frame to a file, and gives its path a name. The allowed roots and the restrictions apply to that root as to any.

## Measured

By `bench/queries.py`: two workers and the client on three cores of a busy host. The first row has every crate at opt-level 1, and the second has the planner and the servers at 0. No full build has been timed.
Each query has a new constant, so nothing of it is cached. These are medians of 30, in milliseconds, by HTTP, the command and Python.

| | no table | 10,000 rows, grouped | the same query again | the first five of 5 million rows |
| --- | --- | --- | --- | --- |
| opt-level 1 | 8, 21, 25 | 16, 28, 32 | 4, 19, 22 | 27, 42, 44 |
| opt-level 0 | 14, 40, 47 | 29, 51, 53 | 9, 36, 40 | 40, 62, 68 |

**The command's own start takes 9 to 10 ms,** also for `--version` in a full build. Most of it is the loader, which relocates 5.7 MB of tables. That is half of the aim, and Python pays it too.
A binary that is not position-independent would save it, and lose the randomized addresses. A client inside Python would be a second one, with its own retries and certificates. Neither was tried.

The first rows are not quick of every table. All footers are read, as they decide the columns. All cells of a CSV file decide its types, so its first five rows took 1.7 s of 280 MB, each time.
A worker now remembers that survey under the digests of the bytes. Its first query still took 2.8 s, on a busier host, and later ones 0.14 to 0.30 s, which is mostly the digests.

| rows into Python, in seconds | Baton | DuckDB, on the same three cores |
| --- | --- | --- |
| 20 million, four columns | 1.58 (cold), 1.16, 1.04, 1.20 | 0.75, 0.78, 1.06, 1.29 |
| 20 million, twelve columns | 5.24 (cold), 3.25, 3.12, 3.19 | 2.35, 1.77, 1.50, 1.66 |
| 5 million, with the long notes: 1.5 GB | 3.63 (cold), 2.05, 2.06 | 1.16, 0.84, 0.92 |
| 5 million, four columns, in order | 0.71, 0.60, 0.62 | 0.69, 0.71, 0.75 |

The floor is the copies. DuckDB writes each byte once. Here it is encoded, crosses up to two sockets and a pipe, is decoded, and is checksummed at each hop. Half of all samples are in copies.

| change, on those 1.5 GB | gain |
| --- | --- |
| Python reads into Arrow's pool, and not into `bytes`, whose pages are small and new each time | its processor time from 1.28 to 0.65 s; the wait from 2.9 to 2.4 s |
| The Arrow stream is written from the batches' own buffers | one copy less; not timed by itself |
| The batches are dealt to several pipes | nothing on three cores, which are all busy anyway (2.35 to 2.69 s with one, 2.39 to 2.93 with two). One pipe carried about 1 GB/s, which would bound a larger machine. That is not measured |

What is left is the relay. A client could fetch pieces from their holders, as it does a large sink's.
