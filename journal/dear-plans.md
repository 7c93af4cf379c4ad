# Dear plans

**Problem.** `calibrate` on 2.4 billion claims took 11.7, **37.9** and 8.7 s on 12, 25 and 50 workers of 8 threads, at b5b3acb8. On 25 it sent `provider_load` to every worker in every iteration, and never changed its plan.
The aim: at every width, no example takes over 1.5 times the processor time of its best plan.

To find a best plan, each choice's price was multiplied by a factor between a sixth and six, drawn from a seed, and up to four different plans were run with `bench/exchanges`.
That, a way to print prices, and switches for the parts below are in [a patch](dear-plans-trials.patch). Figures are single runs on three cores of a busy host, with planning and coordination unoptimized.

## Four causes

**1. A threshold decided on [top-k pushdown](top-k-pushdown.md),** at 100 rows of a lane for each candidate, or 20 in a grid. 12 workers were above the first and 50 above the second, and 25 fell between.
The broadcast was the best way to do a join that should not have been done. Now the rule only proposes, and both graphs are priced, in a first plan and in each replan.
The second copy of the join had been priced as if it had rows in every iteration. A branch that is kept in reserve now costs its markers, and its rows once. If counts show that it has rows after all, the rewrite is dropped.

| `calibrate` | priced with; without, in s | measured earlier on fleets, s an iteration |
| --- | --- | --- |
| 1.6 billion claims, 64 workers | 70; 193 | 0.16; 0.28 |
| 625 million, 25 | 42; 49 | 0.43; 0.57 |
| 400 million, 64 | 39; 65 | 0.08; 0.067, so this choice is wrong by a fifth, as the threshold's was |
| 2.4 billion, 25 of 8 threads | 25; 31 | not measured; 0.38 |

**2. Only the busiest lane counted.** `clearinghouse` has a plan with one exchange and a hot lane, and one with seven to nine exchanges and even lanes. Their busiest lanes have about the same work, so the choice flipped from width to width.
The price of work is now the mean of the busiest lane's and the mean lane's. Work on the coordinator is not discounted: with that, six plans of 4 workers changed, whose wall time we could not measure.

| `clearinghouse`, 10 million claims: s of CPU an iteration; in all | before | now | the best found |
| --- | --- | --- | --- |
| 8 workers, 60 iterations | 0.27; 20.3 | 0.26; 19.5 | 0.18; 15.8 |
| 16, 60 | 0.42; 31.5 | 0.21; 20.1 | 0.19; 18.0 |
| 64, 30 | 1.14; 70.3 | 0.38; 34.4 | the same |

The cost: where prices tie, the plan with the hot lane may take up to twice as long on idle machines.

**3. The search changed one choice at a time.** For `rings` with 20 iterations on 64 workers it sharded the links by provider, at a price of 19.8 s. By policy is 5.6, but only together with a broadcast, which by itself is dearer. Measured, that was 3.1 s of CPU an iteration against 1.8.
A beam search now goes through the nodes, and keeps the cheapest way to each placement of the rows that have yet to be read. Its result is taken if it is 15% cheaper.

- Its first form kept the 24 cheapest placements. Those differed only in small tables, and crowded out the one that had just paid for a broadcast. Placements of large tables now come first.
- It then found that 13 million rows which are sent to the coordinator before the loop need no delivery in any iteration. It may no longer gather many rows there.

**4. A replan had to save a quarter of the whole price.** Half of `calibrate`'s is scoring, which is the same in every plan and mostly skipped. The quarter is now of what a plan can change.

## The other examples

On 64 workers with 10 million claims and 30 iterations, in s of CPU an iteration; in all. None of these plans changed.

| | as planned | the best of the others |
| --- | --- | --- |
| `calibrate` | 0.53; 41.6 | 0.40; 39.8 |
| `rings` | 0.66; 42.6 | 0.69; 42.2 |
| `bursts` | 0.38; 29.3 | 0.41; 31.2 |

`upcoding`, `budget`, `rulebook`, `logistic` and the streams were not compared with other plans, nor was any width over 64. So the aim is shown for four examples at 64 workers, and for one of them at 8 and 16.
