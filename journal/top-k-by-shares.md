# A lane sends only its share of a ranking

## The problem

Warm `calibrate` on 400 workers [does not depend on its rows](where-the-time-goes.md). In one run a worker was busy for 33 ms a version. In ms, from `baton explain`:

| | ms | what it was |
| --- | --- | --- |
| the partial top-k, its sending, and the relays that thin it | 4.2 + 2.5 + up to 2.7 | 110 rows of each of 64 regions from each worker: 2.8 million rows, of which 7,040 are wanted |
| `rules_hit` of the flagged rows | 3.3 | Twelve bits were fetched one by one for each of 230,000 rows, as those machines lack AVX-512. |
| two tables in which the flagged rows wait | 1.9 | Copies. One is read only if a partition is short. |
| the semi join with the candidates' providers | 1.8 | |
| scoring, and the aggregates of the rows in doubt | 8.2 | |
| passes that settle rows | 3.1 | |
| setting up | 3.9 | compiling rules, choosing boxes, and the ends of steps |

**The floor.** A worker must look at the score of each flagged row, which is 0.1 ms, and the fleet must send 7,040 rows. Without a round of messages, each worker must also say something of each region: 25,600 rows.

## The options

| option | rows a version | verdict |
| --- | --- | --- |
| A bound from an earlier version's ranking | about 10,000 | Not built. It would be state that travels with `Open`, and the ranking ends about ten versions after its own opened. Scores move by up to 24 a version, so the bound would be loose. |
| A small first round that gives an exact bound | 33,000 | Not built. It adds two exchanges to a version that has seven, and each waits for the slowest machine. |
| Merging by machine | 350,000 between machines | Not built. Each worker would still find, copy and encode its 7,040. |
| **Each lane sends its share, and marks where it stops** | 358,000 | Chosen. It needs no state, round or message of its own. |

[Top-k pushdown](top-k-pushdown.md) already has a way out: a partition that the join leaves short goes through the whole join. And any first rows of a partition will do as its candidates, as long as none is missing among them.
So a lane sends 14 rows of a region in place of 110, and marks the last. All that it has left out come after that row. The window ends the candidates at the first marked row, and that partition counts as cut.
Nothing is assumed of the data or of other lanes, so a death or a move changes no answer.

**How large a share?** By chance a worker has 0.3 of a region's 110. Four standard deviations and four rows more are 7, and that is what we built first. But the fleet's record has 5,114 providers among the 7,040 rows, each on about two workers.
So we ranked 200 generated days of 5 million claims together, by the first rules. One day had up to 5 of a region's first 50. In five stretches of 40 days one had up to 7, 8, 9, 13 and 16, and such a day lies on about three workers, whose shares are 16.
So the spare is a tenth of the candidates. No fleet has yet shown whether that is enough.

**A miss.** A worker on which the second copy of the join has had rows sends all 110 from then on, as before. So rows that crowd on a few workers cost up to eleven versions with the whole join, once.
Replanning disregards such counts in an epoch's first 15 versions, or it would give up the pushdown for good. Shares are used only from 16 iterations on, and if they are at most a quarter of the candidates: from 18 workers on, for a queue of 50.

## The figures

**A worker with a full share.** Three workers of one thread, 25 million claims each, held to AVX2, on a host with a load of over 100. Providers were spread over a range as wide as the fleet's.
Three workers cannot fill a queue of 50 with shares of 14. So the new build had that share forced, and a queue of 14: its scanning stage then does what it would among 400. The stages after that are not comparable.
Busy ms for a worker and a version, in the last of three turns:

| | before | after | by |
| --- | --- | --- | --- |
| partial top-k | 5.9 | 2.5 | shares, and thresholds by the key's codes. At a share of 5, testing those before the filter is applied took it from 3.3 to 2.2. |
| sending it | 4.7 | 1.3 | shares |
| `rules_hit` of the flagged rows | 3.5 | 0.4 | Its bits are filtered only if they are read. |
| the waiting tables, and the sum's guard, which reads one's column | 2.8 | 0.9 | They keep the filter, and not a copy. |
| `rules_hit` and `unnest` of the mistakes | 2.1 | 2.7 | **Worse,** or no better: `pext` with AVX2 gains nothing on so few rows here. |
| all else | 16.4 | 16.0 | Steps no longer end for each MiB that stays on the worker, which shows only beside the noise. |
| **the stage,** in three turns | **35.0, 35.5, 35.4** | **22.7, 24.5, 23.8** | |
| the semi join | 2.2 | 2.2 | A Bloom filter with 32-bit hashes gained nothing that could be seen. |

Relays have an eighth of the rows to thin, which this does not show.

**Many workers.** 48 workers on 6 cores, 30 warm iterations, with equal digests, also with a worker killed. Processor ms for a worker and a version, in two runs each:

| claims | before | after | plan |
| --- | --- | --- | --- |
| 12 million | 14.3, 15.3 | 15.8, 15.2 | the whole join in both |
| 24 million | 15.8, 16.0 | 16.2, 16.5 | the same |
| 48 million | 19.9, 20.8 | 19.0, 21.7 | the same |
| 96 million | 26.4, 28.1 | **20.1, 17.2** | Pushdown is now the cheaper, with shares of 20. The loop sent 99 MiB, and not 1,393. |

**Few workers** had another fault. The number of a worker's parts went by the rows of the idle copy of the join, so three workers cut 7,040 candidates into some thousand batches, for 14% of all their time. A reserve no longer counts. What that gains was not timed by itself.

**Crowded rows.** Ordered by `claim_id`, the first rows of all regions lie on one worker. The 96 million claims then gave the right digest, and the run was replanned to the whole join after version 15.

**Small runs.** Nine workflows with rankings or rules, on 3 million claims and two workers, took from 0.90 to 1.04 of their earlier processor time, in two turns, with the same digests.

**Tests.** We broke the window in two ways: it ignored earlier marks, or did not count a marked partition as cut. The existing case passed both times, as the forced plans had turned that window into range buckets. `test_lane_shares.py` fails for each.

**"Setting up" was partly waiting.** On a crowded fleet it was 65% of one run's busy time. A job that gave way to another run was counted as busy meanwhile, and no operator was charged. It no longer is, so the 3.9 ms above may be too much.

## What stands in the way

- **The rest is flat.** Scoring is 5 ms, passes 4, the mistakes 4, the count by region 2, setting up 2. No function has over 3% of the samples. A batch of rows in doubt passes dozens of kernels and makes as many lazy columns.
  Half would take one program for the whole stage, as [regions](vector-programs.md) are for floats.
- **One crowded worker ends the shares of all,** as all have rows of a short partition. To name the worker in the mark would confine that to it.
- **A ranking without a join has no shares,** as it has no second copy to fall back on. It would need a second round in each version.
