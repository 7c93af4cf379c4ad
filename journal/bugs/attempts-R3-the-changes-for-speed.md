# Attempts on the changes for speed

An independent check read the round's last changes for speed, and the last fixes of SQL, CSV, Kafka and Delta. It then tried them on real clusters. It found nothing in the changes for speed, and three bugs in or beside the fixes.

## Found

These are as the check saw them, before any mend.

| what | since |
| --- | --- |
| The text `infinity` became a date's or a timestamp's largest value, which casts, `date_trunc` and `epoch` take for finite. `ts::DATE < 'infinity'` counted infinite rows. `year(TRY_CAST(s AS DATE))` failed, where it had given NULL. | 19697670 |
| A sink never delivered to a topic of 3,000 partitions with a name of 234 characters: the partitions' ends no longer fitted one batch of offsets. 500 partitions worked. | f9ba00a1 |
| `b = 'a\xFF'` matched no bytes, though `b = 'a\xFF'::BLOB` did. `array_to_string` dropped bytes that are not UTF-8. | older |

Twice for 17 s, and once for over 40 s, delivery stalled after a second topic was made anew with fewer partitions. It went on by itself.
A `next` of `greatest(w, zoned)` is still refused when `w` starts as a constant in UTC.

## Held

| what was tried | runs | against |
| --- | --- | --- |
| Random loops of aggregates, rankings, joins, unnest and carried tables on two workers, with 60,000 to 700,000 rows in one file, some with 128 MiB. Ids counted up from near the ends of 32 and 64 bits. Carried tables had up to 100,000 rows, some gained keys, and their values lay near 2^29 and 2^31. | 254 | the oracle |
| The same in grids of 5 to 10 workers on 2 to 4 machines, with every strategy, four limits for quiet channels, and up to 4 versions in flight | 275 | the oracle |
| Grids of 7 to 12 workers whose sinks, states and carried rows swing between none and megabytes, with tied rankings and an empty joined table | 24 | the oracle |
| Of those in grids, runs during which workers were killed or paused | 30 | the oracle |
| Such loops, and the same again from what was kept on disk after all workers were killed | 30 | the oracle |
| A head start before a slow or empty table, with a sound or damaged first split; wide texts, lists and exploding joins over 60,000 carried rows a worker; at 1 GiB and 96 MiB | 28 | the build before |
| Several `arg_min` and `arg_max` calls with ties, NULLs, filters and orders, over 20 kinds of value | 130 | the build before |
| Unions of unnested items, `nullif` as a divisor, synonyms as group keys, casts of bytes | 88 | DuckDB: 53 equal; the others were refusals on either side, orders that DuckDB does not keep, lesser differences in bytes, or the bugs above |
| Zones of a constant `start` and its `next` | 26 | by eye: 11 right, 15 refused |
| CSV floats in six spellings, and ten pairs of long decimals | 28 | no sound file was refused, and no twins became one |
| Two runs into one Delta table that was compacted, checkpointed, cleaned of old commits, and 16 times replaced by its copy | 56 steps | each row once, and no commit taken back |
| Two runs into four topics that grew, were made anew, expired or compacted, with another's open transaction and three restarts of the broker | 2 histories | every version was counted; the one topic that was read back in the second had each row once |

333 of the runs in the first two rows used a build from before the last few commits.

## Not tried

More than 12 workers; partitions of the network; a mixed fleet with 0.2.0; hung reads of a bucket; Kafka with several brokers; a real stray Delta commit; CSV batches without a header. Nothing checked that each run took the new path that it aimed at.
