# What a loop costs once most rows are skipped

[Settled rows](settled-rows.md) are left out of an iteration. This entry is about the work that remains: the passes that settle
them, the rows in doubt, and the 1% of claims that are flagged.

## The problem

On 320 workers with 10 billion claims, the 100 iterations of `calibrate` kept threads busy for 210 ns a claim. We wanted about 100.
`baton explain` gave 55 ns to the passes, 38 to the partial top-k and its sending, 33 to `rules_hit` and the filters before it, and 32
to scoring the rows in doubt. An iteration ran 5.1% of the rows on average, though only 0.9% were flagged.

## What was changed

**The first versions always share a pass.** With `in_flight: 3`, versions 1 to 3 have the same state, and they open at once. If
version 2 or 3 reached the skipper first, it saw too few versions ahead to repay a pass, and all three ran every row. That probably
explains up to 3 of the 5.1%. On one host the share fell from 5.0% to 2.0%. A score whose rules and weights are all exact is now exact too, so that
pass evaluates what follows from the score once and not for both ends.

**`rules_hit` reuses the work of `rule_score`.** It used to copy the 13 columns that the rules read, for the rows that a filter had
kept, and to test the rules again. Now each thread remembers one bit for each rule and row of the batch that it scored last. A call
whose columns were all taken from that batch by the same selections, and whose predicates are the same, filters those bits
(`columns/src/rules/scored.rs`). Small batches are coalesced after such a call, as bits, and no longer before it. The plain kernels
do none of this. We could have had the planner move `rules_hit` up beside `rule_score`. We did not build that, because it has to widen
every operator in between.

**The partial top-k drops candidates before it reads them.** Its thresholds tighten as rows arrive, so most early candidates are
overtaken later. It used to copy all of their columns, and to sort them several times. Now it keeps each candidate's standing by the first
sort key, goes on counting standings in histograms, and drops the overtaken candidates before any copy or sort. It sorts early only if too many
rows tie.

**A rule set keeps its history when a rule comes or goes.** The history says how much room each number needs. It used to be thrown
away, so each change cost a plain iteration, a pass with too small a box, and a second pass. Now the other rules keep theirs, and a
new weight is expected to move like the liveliest of the others.

Some smaller changes came from the profile. A pass counts its settled rows by subtracting the few in doubt from a known tally. There is a
horizon of 48 versions. Larger tables get larger samples, in the hope that workers choose the same box and so make their passes in the same
version. We did not measure whether they do.

## Figures

The host had three to five times as many busy threads as cores, so these are processor times, and the same run varied by a third from one
minute to the next. Each pair was measured in turns or side by side, on four workers, and gave the same digest. "Before" is the commit
before these changes, and "old" is 05b55ff. Both newer binaries had some crates less optimized than a release has, and neither kept
boxes from one run to the next.

    bench/against BEFORE DATA examples/calibrate.yaml bench/workflows/variants/{rules_come_and_go,mean_score,all_flagged}.yaml

That command repeats the cold runs. A warm run is a second `baton run --cluster` on workers of one thread each.

| run | old | before | after |
| --- | --- | --- | --- |
| `calibrate`, 40 million claims, cold, three turns | | 17.4, 17.8, 16.6 s | 15.9, 15.5, 16.6 s |
| the same, warm, four turns | | 9.3, 7.8, 8.7, 8.2 s | 7.5, 7.5, 6.8, 7.1 s |
| `rules_come_and_go`, 10 million claims, cold | 12.6 s | 10.1 s | 7.6 s |
| `mean_score` | 19.9 s | 15.6 s | 15.5 s |
| `all_flagged` | 24.0 s | 12.5 s | 13.2 s |

So the loop is about 15% cheaper at this size, and the aim of half was missed. On a fleet the planner puts the top-k before the
join with the providers' totals, and that plan was not measured again.

## What failed

We tried boxes that give a drifting number less room behind it than ahead. The weights of `calibrate` drift for ten or twenty
versions and then turn round, so the state left those boxes early. This experiment was not committed. The counts are for 10 million
claims, in multiples of the table's rows. Each is one run on two workers, and may lack up to one pass over the first state,
because of the race described above.

| room behind, as a share of the drift | rows that passes read |
| --- | --- |
| all of it, as now | 2.4 |
| a quarter | 3.5 |
| none | 10.2 |

Our first fix for the first versions made a new mistake. A box made in version 3 and left in version 4 was judged to have
failed, so the next box got half as much room again, and left 13% of the rows in doubt where others left 7%. A trace of each worker's choices
showed it.

## What is left

- `calibrate` makes three passes over all rows, and they are 30 to 40% of its loop. In the profile their rules cost about 5 ns a row, against about 4 in
  an ordinary iteration, so fewer passes would gain more than faster ones.
- `mean_score` still runs every row, and `all_flagged` is mostly the sorting and encoding of its sink.
