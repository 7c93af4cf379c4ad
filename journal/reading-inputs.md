# Reading inputs

A run's input is a set of Parquet or CSV files, which are cut into splits so that many threads can read them. When a run
is submitted its inputs are pinned: Baton records exactly which files it will read.

Two questions: where to cut files, and how to type CSV. How a changed file is noticed is in
[inputs-by-content.md](inputs-by-content.md), which came later and added to the cost of pinning and reading. Every figure is from
`cargo run --release -p baton-connectors --example scan -- ROOT PATH THREADS SPLIT_BYTES COLUMN...`, the median of five,
from the page cache, on a 32-core machine that was busy with other builds (load 17 to 28). The Parquet files were written
by DuckDB: 10 million claims in 20 files, Snappy, row groups of 122,880. Ten columns were read.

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

## The scan's share of TPC

Of Baton's processor time for `bench/tpc`'s 42 queries, Snappy took about 13%, and pinning the files and checking their blocks 12%, which DuckDB does not do. Both stay.
A decoder of our own for Snappy would be unsafe code on untrusted bytes, for a guessed 5%.
