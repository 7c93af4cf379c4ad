# Look-ups and sums that no cache holds

## The problem

On 400 workers with 10 billion claims, an iteration of `rings` took 2.1 to 2.4 s. A worker has 18 million links, 2.5 million policies, 5.8 million partial groups, and a table of 10 million providers.
The median one was busy for 5.3 s in the first version, 1.6 s in the second and 1.0 s in each later one. In a profile of one machine, one gather and one scatter were 21 of the 29 points that Baton's own code took on the compute threads.

## The same on one host

With the generator's data, a host's 100 million claims have 100,000 providers, and measure the cache. So these runs have 100 million claims with the same distributions, but **10 million providers** and the fleet's gaps between policies:
4 workers of one thread on two labelled machines, wired as a grid, with AVX2, on 4 cores of a Zen 5 whose load was 100 to 200. An uncommitted line told the planner of 10 billion claims and 400 workers, which gave the fleet's plan.
A worker then has the fleet's links, policies and table. The last stages have 4 to 100 times the fleet's rows, so whole runs understate the gain.

## The limit

Loops in C over such links, in nanoseconds a row. These are ranges of three sittings with huge pages, each the best of three. Small pages added up to a half.

| | plain | asking 32 rows ahead | 96 rows ahead |
| --- | --- | --- | --- |
| gathering from 40 MB | 7.4 to 8.5 | 5.6 to 6.1 | 3.5 to 3.8 |
| adding into 46 MB | 12.7 to 13.2 | 7.0 to 7.2 | 4.0 to 5.3 |

256 and 512 rows were no better than 128 beyond the noise, nor was a hint for the second cache. Adding within the cache takes 1.1 to 1.6. Three quarters of the rows hit the cache, so the few dozen that a processor sees at once have too few misses to keep the memory busy.
The first probe of a hash table of 100 MB took 51 to 54 ns, though it has no branch; and 25 to 28 if the 256 slots of a step are asked for first.

## What was done

1. **Slots are asked for ahead** wherever positions are spread over more than 2 MiB (`columns/simd/ahead.rs`): in gathers, in all aggregates' scatters, in numbering keys, and in hash tables.
2. **Differences also go between the workers of a machine.** On the fleet the threads for sockets took 11% of all cores, which by our arithmetic is over 3 ns a byte. A difference now takes 32-bit arithmetic where its bounds allow, and sums are narrowed in the copy that they needed anyway.
3. **The first versions do less.** On those machines a fresh GB costs about 3 core-seconds.
   - A carried table without a `delete` has fixed keys from its start. The broadcast table was indexed plainly in the first version, and once more, to be kept, in the second. If an update adds rows, what was learned of the start is wasted once.
   - That index needs three fewer arrays of the table's length.
   - A join that is matched once looks up each run of a key, and not each row.
   - Punctuations were found with a hash table of all policies, which `explain` showed as setting up. Sorted shards are now merged instead.

Seconds of all four workers over 16 iterations, by `explain`. These are single runs with equal digests, in which each worker had 11 lanes.

| | before | with 1, but for numbering and hash tables | with 2 and 3 too |
| --- | --- | --- | --- |
| join with the providers, with its index | 8.3, 9.2 | 7.3 | 3.7 |
| sums by policy, with the gather | 14.5, 11.2 | 7.6 | 7.8 |
| join with the policies | 4.0, 3.2 | 3.3 | 2.3 |
| sums by provider | 19.7, 15.7 | 11.3 | 10.6 |
| combining a machine's | 10.7, 8.4 | 8.5 | 7.4 |
| GiB of the table within machines; of the sums | 1.25; 1.18 | | 0.75; 0.82 |

In three turns, processor seconds were 3.6, 4.1 and 4.1 for a later iteration before, and 3.2, 3.1 and 3.1 after. Whole runs took 99, 102 and 101, and then 74, 81 and 78.
With one lane a worker, as on the fleet, an iteration took 0.6 s of each worker. On 10 million of the generator's claims, two turns of `rings`, `contagion`, `hubs`, `reach`, `labels`, `peeling` and `ledger` showed no change beyond a noise of 10%. Nor did three turns of five workflows of `bench/unseen/open`, on 5 million.

## On a fleet

3747defe against 0.2.0, one run each of ten iterations, on 192 workers of 24 machines with 4.8 billion claims. That is the same links a worker, but **half the providers**. The commit has other work too, and lacks the change to hash tables.

| seconds | 0.2.0 | 3747defe |
| --- | --- | --- |
| an iteration | 2.12 | **1.20**; the aim of 1.0 is not met |
| to the first saved version | 22.9 | 19.1 |

The median worker was busy for 2.9 s in the first version and 0.5 s in a later one, and the busiest for 0.85. That one's machine lost 31% to its host, and was last in 86% of the iterations.
The change to hash tables has only the figure from C: in one run here its gain was below the noise.

## What was not built

| option | why not |
| --- | --- |
| Numbering groups as they first appear, so that most cold ones are written in order | In C, 3.7 to 3.9 ns a row against 4.0 to 5.3. Putting them back in the order of their keys, which the merge needs, took 1.1 to 1.4. |
| Sums of 32 bits | 4.3 to 4.6 ns against 4.0 to 5.3: a miss is a miss. |
| Gathering the table from its pieces, without first joining them | The copy is 2% of an iteration here, and finding each row's piece would cost much of that. |
| Blocking the links by provider, in two passes | It should take about 2 ns a row. But it needs 72 MB more in each version, on machines whose fresh memory is dear. |

## Wrong guesses

- **That asking ahead does not pay.** [An earlier trial](fewer-instructions.md) found nothing, with 3 million providers, whose table may have fitted the last cache.
- That the sums were of 128 bits, or that the incremental aggregates were trials that failed. They have 64 bits, and the "rows in doubt" of those aggregates are the changed rows of the iterations in which they did work.

## What stands in the way

- **On the fleet the gather and the scatter are still 25 of the 37 points of Baton's code on the compute threads,** or about 7 ns a row each. Eight workers share a machine's memory there. So blocking the links is the next thing to try.
- Here they are 30% of an iteration. The rest is flat: sockets 12%, and two dozen passes over the table and the sums of 1 to 2% each.
- An iteration in which nearly nothing changes still takes two thirds of a full one here. The table is joined, ordered and compared whole, and all groups are given and merged.
- **The planner does not know that a table with fixed keys is indexed once.** For these files it chose, on 4 workers, to look the links up by policy instead. The pairs of such a join are not fixed rows, so nothing after it is numbered, sent once or incremental:
  25 million claims took 1.5 processor seconds an iteration, before and after these changes, where 100 million took 2.4 with the fleet's plan. The generator's data gets the good plan on 8, 48, 110 and 400 workers.
- With the fleet's plan and 3 GiB, `hubs` lacked room for its `SELECT DISTINCT` of 25 million rows a worker, and went on without the optimizer's rules. That was one run, and was not traced.
- Every stage waits for the slowest machine, which on the fleet was busy 1.6 times as long as the median one.
