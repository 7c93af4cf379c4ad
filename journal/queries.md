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
