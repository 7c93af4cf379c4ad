# What a run of billions of claims spent its time on

Partly superseded: a join before the loop now mostly [fetches by key](fetching-by-key.md), in place of the shuffle that is measured here.

This entry reports the first runs on dozens of real machines, and the costs that showed only there. A shard is a
partition of a table by the hash of a key, and an exchange sends rows from every shard to the shard that owns their next
key.

**Problem.** The first run on real machines (25 of one core, 625 million claims, a39f181) took 67 s. A worker sent 8 MB
in 1,250 packets an iteration, and `perf` gave the network a quarter of its processor.

**Pieces grew with the square of the shards.** A worker has many shards, so that its share can be spread. But each was a
lane with a piece for every shard of the worker group: by arithmetic, 25,600 batches of ten rows for one exchange at 400 workers.

1. One shard a worker. Then a dead worker's heir has twice the work, and nothing can leave a slow machine.
2. Have the planner find the stages that need no shards. That helps some plans only.
3. Keep rows by the shard, but let the loop work on *parts*, each a union of a worker's shards. A key is still in one
   part, and the same in every table, so every plan stays right. Chosen (738a1b4). A small worker group keeps small parts, whose
   hash tables fit the cache.

On 64 machines a worker then sent 3.7 MB of rows in about 800 packets an iteration. The grid came in at the same time, so
the gain is of both.

**The planner broadcast a million rows in every iteration.** On 64 machines and 1.6 billion claims, 30 GiB crossed the
network in 45 iterations, and the run took 106 s. It had guessed that 30% of providers pass a filter (77% did), and that
5% of claims are flagged (1% are), which made asking for keys look dear. A broadcast is the one move that gets no cheaper
with more workers, so a guessed one is now priced up to four times higher on a wide worker group (45d17da). With that and the
other changes up to 277a857, the run took 77 s. [Planning again](planning-again.md) from counted rows came later.

While there we saw that each worker plans for itself with the platform's `log2` and `pow`, whose last bits differ between
processors. The planner now uses `libm`, and each worker compares its plan's digest with the coordinator's. That check later
exposed [a real case](other-peoples-workflows.md).

**Before the loop** the profile is flat, but for the first touch of memory: a fifth of the processor, on these virtual
machines. Keeping freed memory for 20 s did not help (first saved version after 28.9 s, against 29.2 and 32.0 s).
Letting the fast machines read more [did](slow-machines.md).

**Not run: 400 and 1,000 machines.** A fleet of 400 could not be set up. What is there only for that size is tested by
the simulator and by processes on one host, and not timed on a real network: the larger windows above 64 workers, and the
cap of 8,000 shards. Every worker gets and indexes `providers` whole: by arithmetic, 62 MB at 10 billion claims.
