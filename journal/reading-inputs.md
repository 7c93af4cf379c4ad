# Reading inputs

Three questions: how to know that a file has not changed, where to cut files, and how to type CSV. Every figure is from
`cargo run --release -p baton-connectors --example scan -- ROOT PATH THREADS SPLIT_BYTES COLUMN...`, the median of five,
from the page cache, on a 32-core machine that was busy with other builds (load 17 to 28). The Parquet files were written
by DuckDB: 10 million claims in 20 files, Snappy, row groups of 122,880. Ten columns were read.

## Has a file changed?

A changed input must be an error, never another answer. But a fleet without shared storage holds one copy on each
machine, all equal and all with different modification times.

| option | verdict |
| --- | --- |
| size and modification time | Refuses every copy but the one that was pinned. |
| a hash of all the contents | Sound, but one worker would read 3 TB before a submission is accepted. Not built. |
| if the time differs, a hash of the footer | Not sound: a value changed within its chunk's range can leave the footer as it was. |
| if the time differs, require another machine, a copy whose `ctime` is before the pin, and the same size and last 16 KiB | Chosen. |

The promise is about changes *since submission*, and `ctime` witnesses exactly those: no program can set it back. It is
consulted only when the modification time differs, because `chmod` or a new hard link moves it too.

What remains open: copies that differed from the start, only in the middle and not in size; a writer that restores size,
end and modification time; and a change within the difference between two machines' clocks. A stream's batch is pinned
without opening its files, so its copies are compared by size alone, and a stream that arrives during a run needs shared storage.

## Where to cut

| splits | 1 thread | 16 threads |
| --- | --- | --- |
| 80, one for each row group | 482 ms | 53 ms |
| 240, three for each | 1,150 ms | |
| 480, six for each | 2,050 ms | |

The guess was that a third of a row group would cost about half of the whole. It costs 80%: half of the profile is Snappy,
and each piece decompresses nearly all that the others do. One day's file (166,000 rows, two row groups) on 8 threads
took 10.7, 9.3, 11.3 and 12.1 ms in 1, 2, 4 and 8 splits. So cutting inside a row group buys nothing for reading; it can
only spread the work that follows. A boundary therefore moves to the edge of a row group unless the group is nearly twice
a piece. The rule uses only the footer and the piece's fraction of the file, so files need not be opened to be split.

A file of 2,028 rows takes 0.24 ms, the start of a thread included. Pinning 20,000 files takes 0.32 s on one core.

## CSV

Types come from *every* value, as the intersection of the sets of types that each fits. A sample would make the answer
depend on the order of the rows. Since pinning reads everything anyway, it also notes where records begin, and only those
offsets are cut at: looking for the next line break is wrong inside quotes, and counting quotes is wrong for `5" pipe`.
Blocks are parsed in parallel on a guess, which is checked against the end of the block before. One file of 277 MB is
pinned in 53 ms and read in 56 ms on 16 threads. A CSV file in a later batch of a stream is not cut.

## Synthetic claims

`synthetic:claims=N` makes the same ten columns in 885 ms for 10 million rows on one thread: 1.8 times what reading them
from Parquet takes. It has its own `log2` and `exp2`, because those of the C library differ in the last bit between machines.
