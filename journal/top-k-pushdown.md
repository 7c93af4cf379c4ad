# Ranking first, and joining after

A review queue is usually the first few rows of a ranking, with details joined on. Written in SQL, the join comes first
and the ranking after. This entry describes top-k pushdown, the rewrite that swaps the two, so that only the rows near
the top are joined.

**Problem.** On 64 one-core machines and 1.6 billion claims, an iteration of `calibrate` sent 210 MB and spent a third of
its busy time on totals for 1.6 million providers, and on joining them to 15 million flagged claims. The kernel and the
network took a further quarter of each machine. All that was for a queue of 3,200 rows, whose order those totals have no
part in. Most review queues are like that.

**Options.** The first three were judged by arithmetic, and not built.

1. *Shard the claims by provider.* It takes a second shuffle before the loop, which costs about what it saves, and one large
   provider would set the pace of 400 machines.
2. *Let a partial total be the question too.* A third fewer bytes, for this one shape.
3. *Send only what has changed.* It needs state that outlives a version at both ends of a channel, and in recovery.
4. *Join only the top-k candidates* (8ead22d): the first 2k + 10 rows of each partition, for a queue of k. Only their groups are
   totalled. A partition of which the join leaves too few goes through a second, whole copy of the join, which is idle
   otherwise. Chosen, for large joins.

It is a rewrite of the graph, so it needed no new operator or message. It applies only where nothing that is skipped can
fail. A sum could overflow in a group that no top-k candidate has, so the whole aggregate also runs whenever the count of all its
values times the largest is near the limit.

**Figures.** `bench/fleet calibrate --claims N --workers W`, on one fleet, with the [sieve](sieve.md), the rewrite forced on or
off. Seconds an iteration; the digests were the same.

| claims | machines | whole join | top-k candidates |
| --- | --- | --- | --- |
| 1.6 billion | 64 | 0.28 | **0.16, 0.17** |
| 400 million | 64 | **0.068, 0.066** | 0.073, 0.089 |
| 100 million | 16 | **0.061, 0.056** | 0.089, 0.084 |

At 1.6 billion claims the loop sent 2.3 GiB, where it had sent 21.

**What we got wrong.** We expected a gain at every size above a few million claims, and at first applied it from 500 million. But
an iteration has 19 stages where it had 8, and each lane sends 110 rows of each region where it sent 50. On one host, at 200
million claims, it saved three quarters of the bytes and no time. So it is used only if a lane is guessed to have 100 rows for each of its top-k candidates, which for `calibrate` is
14 million claims a thread. A rule by the size of the input alone had missed 625 million claims on 25 machines: an iteration there
took 0.57 s without top-k candidates and 0.43 s with (one run each).

It did not go together with [planning again](planning-again.md), which was built at the same time. One of three runs on 64 machines
changed to a plan that was priced 28% lower, and sent all top-k candidates to the coordinator. An iteration then took 0.67 s and not 0.28. A plan
with top-k candidates is now never revised (c1453e9). Why the price was so wrong has not been found, and it may be wrong for other plans too.
(It was [found later](one-optimizer.md), and such plans are replanned again.)

The first plan shuffled every flagged row after all, since a semi join was taken to keep half of its rows whatever it was
joined with. It now goes by the keys of both sides.

**Left.** Between 6 and 25 million claims a machine nothing was measured; 10 billion on 1,000 machines lie there, and go without. The
choice is not taken back if partitions turn out to be short in every version; the join is then done once more than it need be, for
the top-k candidates.
