# Pins by column

To pin an input is to take digests of its contents at submission, so that the run reads those bytes or stops
([inputs-by-content](inputs-by-content.md)). This entry is about which bytes are pinned, and how cached data is named after them.

## The problem

[a-cold-start](a-cold-start.md#pinning-only-what-can-be-read) left only bulky text columns out of the pins. It kept all others
so that most workflows would agree on one pin of a file, because everything cached was named by a hash of that whole pin. That had two costs.

- A query that reads 5 of a table's 34 numeric columns digested all 34. That was the largest item in TPC-DS queries 25 and 54.
- A workflow that read `notes` shared no cached column with one that did not.

## The design

An input now has one fingerprint for its rows, and one for each column. The first covers the files' paths, sizes and footers.
A column's covers the digests of the blocks that its chunks touch. All of those blocks are pinned whenever the column is, so its
fingerprint does not depend on which other columns a workflow reads. CSV has no separate columns, and keeps one fingerprint.

A cached column is named by both fingerprints. A prepared table was already named by a recipe in which each scanned column
appears by its position and type. The column's fingerprint now goes in at the same place.

With that, any column can be left out of a file of 1 MiB or more. A worker's cache of digests lends the blocks of a file's earlier pins to a
new one. So on a large input, a workflow that adds one column reads only that column to pin it.

| option | verdict |
| --- | --- |
| One digest for each column chunk, in place of blocks | Readers check whole blocks before they use a byte, and a large chunk is read a page at a time. Not built. |
| Pin the footers, make the dry run, and then pin exactly the readable columns | It needs no guess. But every submission would take two votes and read all footers twice, warm ones too. [Chosen later](pruning.md), when both costs proved avoidable. |
| Guess from the names in the workflow's text, and pin again if the dry run finds more | Kept until then. A workflow that reaches a column only through `*` pays the second round. |

## Results

These are medians of nine turns on a host with a load of about 90, in seconds of processor time, less the start of the workers.

    bench/tpc --baton BINARY --only tpcds_15 tpcds_25 tpcds_40 tpcds_54 --repeat 9

| TPC-DS query | before | times DuckDB's | after | times DuckDB's |
| --- | --- | --- | --- | --- |
| 15 | 0.089 | 3.1 | 0.076 | 2.7 |
| 25 | 0.296 | 3.7 | 0.214 | 2.8 |
| 40 | 0.103 | 2.9 | 0.060 | 1.9 |
| 54 | 0.266 | 4.3 | 0.189 | 3.2 |

One turn of all 121 queries gave the right answers and a geometric mean of 1.21. Query 15 had a ratio of 6.8 in that turn, and 0.5 and 1.9 in two
sittings of three turns. It takes less time than the start that is subtracted from it, so its figure is mostly noise on such a host.

## What this exposed

A row group that is decoded in a sandbox joined reads that were up to 256 KiB apart. That could span a block which had been left out, and
fail the run. It was found by reading the code, and has no test. The sandbox now joins only adjacent chunks.

A plan that read a column which the workflow as written does not need would now fail on any type of column. We repeated the
temporary assertion against that on the random workflows, and ran every example and benchmark workflow on files of 26 MB. None did so.

## What is left

- A change to one column can also change the fingerprints of its neighbours, with which it shares a block. That costs only a cache miss.
