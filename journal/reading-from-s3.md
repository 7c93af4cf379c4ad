# Reading from S3

A workflow's inputs can be objects in S3. This entry explains how a run makes sure of reading the objects as they were
when it was submitted (pinning), how it keeps the number of requests low, and what it does when requests fail. moto is
an S3 server for tests.

Figures are from `bench/connectors s3 --claims 1m --latency-ms 20`: 4 workers read six of the columns through a proxy that adds
20 ms to each request, from moto. One run each, on a 32-core host that was very busy (load average 110 to 140). moto is
slow, so the requests and bytes say more than the times. Amazon's S3 was not tried.

## What is pinned

A listing gives ETags and no versions. With ETags alone, any overwrite would fail a run, even in a bucket that still has
the old bytes. So each object is asked for its version at submission, 32 at a time, and every read names the version and
demands the ETag. The answer's ETag is compared as well, for a store that ignores `If-Match`.

## Under the same decoders

The Parquet and CSV decoders block, and ask a file for ranges. An object answers the same calls, and the thread waits.
Asynchronous decoders would overlap waiting with decoding, but be a second way to read each format; that was not built.
What a request costs is met in three places: a row group's columns are fetched side by side, a read that goes on from
the one before fetches eight times as much, up to 4 MiB, and a stream is looked for every 250 ms and not every 20.

## No row group is cut

The guess was that the splits of a folder would do. A test that counts requests said otherwise, with 351 where it allows
200. A piece in the middle of a row group finds its rows by reading the header of each page before them, 4 KiB at a time
and never in sequence. On a disk that is free.

| layout | MB in the store | row groups are cut | requests | MB read | time |
| --- | --- | --- | --- | --- | --- |
| one row group | 50 | yes | 1,723 | 93 | 74.0 s |
| | | **no** | 32 | 55 | 2.8 s |
| row groups of 64K rows | 57 | yes | 53 | 52 | 2.7 s |
| | | **no** | 53 | 52 | 2.9 s |
| CSV | 71 | | 74 | 153 | 5.0 s and 4.5 s |

The loser was never committed: it is 93d97ed with `File::is_object` giving false. The price is that one thread reads a
whole row group. CSV is read twice, as its types come from every value at submission.

## Failures

A request is tried seven times, for 15 s or so at most. Trying for ever would hold compute threads that other runs need,
and say nothing; ending the epoch frees them, and puts the cause in `status`. A 403 in mid-run counts as passing, since
credentials expire, and at submission as a mistake. Only "gone" and "another ETag" fail a run.

S3's error bodies can quote the signed request, with its session token, and `object_store` puts bodies into its errors.
So our HTTP layer passes on only the error's code. The tests' proxy quotes every header, and the logs are searched for them.
