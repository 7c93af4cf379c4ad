# Not scoring the rows that cannot be flagged

The sieve was removed in 4ae1016. [Settled rows](settled-rows.md) do the same for any expression.

In the main job, `calibrate`, every iteration scores all claims by a set of rules, and flags the one in a hundred whose
score passes a cutoff. The rules and cutoffs change only a little between iterations. The sieve uses that: it proves
that most claims cannot be flagged, and does not score them. This entry explains how.

**Problem.** Scoring was 41 to 49% of the main job's loop, and fetching the flagged rows' columns 15% more, a cache miss
each (`baton explain RUN`). The kernels were as fast as [a loop written by hand](rule-evaluation.md), so tuning had nothing
left to give. But 99 rows in 100 are scored only to learn that they are below the cutoff, as they were the time before.

**Is there room?** Before building anything we took calibrate's real rules and cutoffs (1 million claims), and scored each
claim by the most lenient bounds and weights of 20 versions in a row. Only 1.3 to 1.4% of the claims passed their region's
lowest cutoff, and 3 to 6% under the loosest test we tried.

**Options.**

1. *Skip batches by their least and greatest values.* Not built. A batch of 32,768 claims nearly always holds one that hits
   every rule, unless the table is sorted by score, and it is shared with runs that have other rules.
2. *A lazy score column*, computed for the rows that are read. Not built. By arithmetic, fetching 14 columns for each flagged
   row from cold memory costs more than the scan that it saves.
3. *Remember each unchanged rule's rows.* [Built](unseen-workflows.md), and kept, but half of calibrate's rules move.
4. *A sieve* (ed04515). Chosen.

Now and then a batch is scored by an *envelope*: today's rules, with each bound moved out by 16 of its recent steps. The
highest sixteenth of its rows are *likely*, and are copied. Of the rest, the *cleared*, only the highest score is kept.
Each version then proves from its own rules and cutoffs that no cleared row can reach a cutoff, and gives those rows a
constant low score. If the proof fails, the batch is sieved again, or scored whole. So nothing is carried from one version
to the next that could change an answer, or hide an error.

The planner allows it only where a score below every cutoff can make no difference (`plan/src/sieving/`). Rows that a
fixed filter picks out, such as the audited ones, are made likely, so their scores may be read.

**Figures.** `calibrate`, the same digest each time.

| | before | with the sieve |
| --- | --- | --- |
| 64 one-core machines, 1.6 billion claims: an iteration (one run each) | 0.44 s | 0.28 s |
| one host, 10 million claims, 16 cores (two runs each; "after" has other changes too) | 0.80, 0.83 s | 0.55, 0.61 s |

One split lasted from version 4 to the end for most batches. About a fifth were sieved a second time, after version 85.

**What we got wrong.** The first version made scoring three times cheaper and the loop hardly faster: 14.9 busy seconds
against 15.2, on a busy host. The cost had only moved.

- The cleared rows were a new selection in each version, so counting them by region no longer found a remembered tally.
  A narrow column that is read is now kept.
- The few audited frauds among them had 14 columns fetched from cold memory. They are now likely.
- 2,000 likely rows are too few for a batch: the time went into starting kernels. They are now joined into full ones.

The scanning stage then took 4.2 busy seconds, where it had taken about 11.5.

**Cost.** About a tenth of the prepared table's size again, within a sixteenth of the worker's memory; a run that is short of
memory does without. Where rules change too fast a sieve is tried about four times in 100 versions: `rulebook` took 0.69 s
against 0.67 to 0.70, and `manyrules` (10 iterations) 0.86 to 0.91 s against 0.80.

It is why `calibrate` misses its 60 bytes a claim. 100 million claims on a running cluster of 4 workers and 16 cores, at c1453e9 with
two switches added for the purpose; three turns on another host than that of [the figures of that time](earlier-figures.md#on-one-machine), with the same digests:

| | seconds | bytes a claim |
| --- | --- | --- |
| **as it is** | 6.8, 4.3, 4.4 | 63.0 to 63.3 |
| no sieve | 7.9, 7.2, 7.5 | 59.7 to 59.8 |
| no sieve, and no rule remembers its rows | 8.4, 7.2, 7.7 | 57.7 to 57.9 |

We kept the time, which is the number that matters, and gave up the aim. A run that spills has no sieve, so it is no slower than it
was (13.0 s against 13.7), but now takes 3.3 times as long as one that does not.

**Tests.** `test_random_scoring` draws workflows whose bounds, weights and cutoffs drift and jump. We broke the sieve in
four ways: an envelope that covers every rule, no allowance for heavier weights, no exceptions, and no look at the cutoff. Of 25
such workflows, 1, 5, 2 and 5 then gave another answer.

**Left.** Only `rule_score` is sieved, not a model written as arithmetic; and only over a prepared table, not a stream.
A new rule counts with its whole weight against every cleared row.
