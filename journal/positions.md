# Positions, codes and clustering

## The question

Should group numbers, join positions and codes of texts be columns of the prepared tables, with rows clustered by the dearest key, in place of what operators
remember of [fixed keys](fixed-keys.md)? In C, `factors` takes 10.4 ns a claim and an iteration with positions, and 5.1 when clustered too. Baton took 36.

Figures are of whole runs on 10 million claims, with two workers of two threads. The host was so busy that one binary's processor time varied by a tenth.

## What a profile shows

From its second or third version on, an operator with fixed keys already gathers by positions and scatters by numbers. In `factors` its joins are 4% of the loop, digests are 1.5% of the
run, and 85% of the loop is arithmetic and exact sums. So as columns the same positions would take the same time. They would last beyond an epoch, and need fewer lines.
But a number depends on which rows share a lane, and that changes between epochs while prepared parts stay. **That rewrite was not made.** What the present design did cost was memory, in two places.

| change | workflow | peak bytes a claim, before | after | processor time |
| --- | --- | --- | --- | --- |
| Texts get their codes as they arrive in a prepared shard, and not when it is sorted (`operators/text_codes.rs`) | `upcoding` | 94 | 64 | 27.6 s, 25.6 s: single runs |
| The version that numbers its groups holds only their keys, if those are few, and no computed arguments | `factors` | 78 | 53 | 12.1 s (11.6 to 12.9), 12.8 s (9.7 to 12.9) |
| | `credibility` | 40 | 33 | 5.7 s, 5.7 s |

## Prepared rows that are looked up

`rings` with a million providers, whose ids are computed, got a plan in which the policies' risks look their links up. Only a join's probing side stayed fixed, so each version hashed and sent
five million groups anew. Pricing a sorted probe as a gather did not change that plan. Now the prepared rows that fixed keys find are fixed too, so either plan numbers its groups once: 15.3 s and not 36.4, in single runs.

## Clustering by a key with many values

A scattered table is clustered within each split, which here has 125,000 rows. That gives runs of 12 rows for 10,000 providers, and none for 26,000 diagnoses.

| experiment | `factors` | `clipping` | `huber` |
| --- | --- | --- | --- |
| as it is | 13.2 s | 21.1 s | 8.8 s |
| splits of 500,000 rows | 11.0 and 11.7 s | 20.3 and 20.3 s | 8.0 and 9.0 s |
| as it is, in another sitting | 12.7 s | 22.5 s | 8.4 s |
| sorting by such a key however short its runs are; or from runs of 4 rows on | 12.3 s; 12.4 s | 21.4 s; 19.0 s | 8.4 s; 7.4 s |

These single runs hardly leave the noise. With an input that was sorted by diagnosis across each quarter of its rows, `factors` took 8.8 s and not 12.2. That takes an exchange between splits, which costs about
100 ns a row, for 11 ns in each of 30 iterations, and it would end the keeping of a table by splits. It may pay once runs of 128 rows or more are added up in registers. Measure again then.

## Against C

The aim was 1.5 times, and it is missed. These are nanoseconds a claim and an iteration, from the difference of single runs of 6 and of 36 iterations, with the first vector programs. The host
had ten times as much work as cores, and some crates were built with little optimization, so they are upper bounds.

| | `rings` | `bayes` | `mean_score` | `factors` |
| --- | --- | --- | --- | --- |
| Baton | 10.7 | 16.2 | 16.5 | 36.2 |
| C | 3.1 | 6.2 | 2.2 | 5.1, from an earlier sitting |

## Wrong guesses

- That `upcoding` was slow for its keys of text. Its plan had indexed the claims, and looked the tariff up in them: see [large carried tables](large-carried-tables.md).
- That prefetching would help a gather or a scatter over millions of groups. In C, with huge pages, a scatter takes 3.8 ns for a million groups and 4.6 for four million, and a gather 3.4 and 4.1. Prefetching changed neither.
