# Restoring a lost shard

Partly superseded: the rescan now reads from [a cache of columns](keeping-work.md), and no longer from the source. Claims also
mostly [stay where they are read](fetching-by-key.md), so they are in no shard.

Before its loop, a run reads and joins its inputs once, and keeps the result in the workers' memory as prepared tables,
partitioned into shards by a key. This entry compares ways to rebuild the shards that are lost when a worker dies.

**Problem.** A dead worker takes its shards of the prepared tables with it. Their rows came from every worker, through
a shuffle, and the next saved version has to wait for them.

**Options.**

1. *Rescan and filter* (3b76b5b). Every worker reads its splits again, and sends only the rows of the lost shards. It
   costs nothing until a worker dies, and then one parallel scan.
2. *A spare copy* (518ab8a, removed in 738a1b4). While the loop runs, each shard is copied to the worker that would
   inherit it. A death then needs no rebuilding at all.
3. *Senders keep what they sent, on disk.* Not built. It writes the whole shuffle to disk in every run to save one scan
   in a few, and the dead worker's own part has to be scanned again anyway.

`bench/cluster recovery rings --claims 10m --workers 8 --cores 16`, three runs each, on a quiet machine:

| | next saved version | the same, the coordinator killed | whole run | whole run, the coordinator killed |
| --- | --- | --- | --- | --- |
| rescan and filter | 0.159 s (0.147 to 0.169) | 0.166 s | 2.279 s | 2.313 s |
| spare copy | 0.082 s (0.075 to 0.089) | 0.100 s | 2.220 s | 2.318 s |

**Chosen: 1.** The spare copy halves the gap, but the whole run is no shorter, as making the copies takes what they
save. And every run pays for them, also the many in which nothing dies: twice the memory for prepared tables, and
their size once more over the network. On a machine of 4 GiB with 0.7 GB of prepared claims, that is the room for a
second analyst's tables. This part is arithmetic: the spare copy was not run on a fleet.

**What stayed of 2.** Copying a shard while the loop runs is just what moving it off a slow machine needs: see
[slow-machines.md](slow-machines.md).

**What we got wrong.** The first rescan split every row by shard, and then threw away all but the lost shards' rows.
Now the rows that no one wants are dropped as soon as their key is hashed.
