# Following a run, and writing its output

`baton run` and `baton results --follow` download each iteration's rows as soon as they are saved, and write them to a
folder of Parquet files. This entry covers the design of that client: how it keeps its place across failures, how it
tells a frozen worker from a slow one, and how it cuts and encodes its files.

A client must miss and repeat nothing while nodes fail and while it is itself killed, and its last file is the end of
the time that we measure. Figures are from a shared 32-core machine at a load average of about 200.

## Pull, not push

The client keeps the position, and each request names the first version that it wants. Any worker can answer, so moving
to another needs no protocol. A stream from the server would save a round trip for each page, but needs just this
logic as well, for when it breaks.

## Telling a frozen node from a slow answer

No one time limit suits a frozen node, which should cost a second, and a submission that looks at a million files. So an
open request is accompanied by health checks on another connection, and is given up only when those fail and no byte
has come either. Each failure in a row makes the client more patient, in case the nodes are merely busy. A change
(`submit`, `pause`) goes only to a node that has just answered: a frozen one would carry it out on waking, perhaps after
the user had resumed the run. That narrows the window, but does not close it.

`baton status` with a dead first address took 14 ms, and with a frozen one 0.52 s (one try each).

## The files are the record

One design keeps a progress file, and on a restart removes the files that are newer than it. But a reader may have seen
those, and would see their rows again under other names. Instead each file is named for its range of versions, each
table carries on from its own last name, and no file is ever removed. A progress file remains only to spare fetching
versions in which a table had no rows; it counts only if the names agree with it.

## How many files

I first wrote whatever had piled up while the previous file was written, expecting that to batch well. It did not when
the disk kept up: calibrate at 1 million claims gave 84 files a table for 100 versions, each with an fsync, in a run of
9 s. Now a table gets a file at most every 100 ms, unless 32 MiB are waiting or the run has ended (054fddf): 26 files in a
run of 3.6 s, and 5 in one of 0.8 s at 10,000 claims. I could not measure a change in time through the noise.

## Encoding

Plain values with Snappy, no dictionaries, and statistics only on `_version`. Each column of each row group is a job for
a thread pool. `baton results` for 5 million rows of 8 columns (125 MB) took 1.53 to 1.68 s with `RAYON_NUM_THREADS=1`
and 1.12 to 1.57 s with 32, three runs each: a small gain on a machine with no idle core. In `perf`, Snappy is 41% of the
client's time. Delta-packed integers, or no compression, are the next things to try; neither has been.
