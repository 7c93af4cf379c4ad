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

## Fetching ahead

At first a thread asked for a row group's columns, waited, decoded them, and only then asked for the next. A worker with one
thread was idle for every request. Large row groups were read through windows that grew as they went, which fetched some bytes
twice and ran on into columns that no one wanted.

The decoders still block, but their bytes are now requested before they are needed, at three levels.

- **Within a file** (`format/parquet/fetch.rs`), the footer says exactly which ranges are needed. Small chunks are joined with
  their neighbours, and later row groups are requested until 8 MiB are on their way. A large chunk is fetched in parts, two
  ahead of its decoder, and never beyond its end.
- **Within a split** (`reader.rs`), the next files are opened on threads of their own, which wait for the footers.
- **Between splits**, a stage has a spare lane for each thread. That lane's split is being fetched while it waits for its turn.

Pinning asked for each object's version and then for its footer, 32 at a time. It now has 128 requests in flight, and where the
first of many objects has no version, it takes the ETags from the listing.

These are single runs of `bench/connectors s3 --claims 1m --latency-ms 100`, on a host with a load of 50 to 90. moto and the
proxy are Python programs that limit the times, so the counts say more than the times.

| layout | MB in the store | 700f9a2: requests | MB read | seconds | now: requests | MB read | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| row groups of 64K rows | 57 | 56 | 52 | 4.8 | 72 | 51 | 6.6 |
| one row group | 50 | 35 | 55 | 6.6 | 41 | 45 | 4.1 |
| 40 files | 59 | 166 | 60 | 4.3 | 206 | 54 | 3.2 |
| 1,000 files | 68 | 4,006 | 98 | 60.2 | 3,007 | 98 | 36.5 |

The overlap shows where waiting outweighs the servers' own work. With a delay of a whole second and 4 workers on 4 cores, the time
from the submission's acceptance to the last row fell from 16.5 s to 3.0 s, in one run of each:

    taskset -c 28-31 bench/connectors s3 --claims 1m --latency-ms 1000 --only "40 files"

The last 16 KiB of a file are fetched once at submission and once by each split of it. That shows only where files are tiny, as
in the table's last line. One worker still reads all footers at submission. Files that need a sandbox, such as those with gzip or nested
columns, are not fetched ahead, and neither are a stream's batches before their version opens.
