# Attempts to break what the optimizer infers, and the last fixes to zones, maps and times

An independent check aimed at [those fixes](attempts-zones-and-queries.md), and looked for another bug like
[the unmatched rows in the wrong shard](N-optimizer-unmatched-rows-were-taken-for-sharded.md). It found none in the optimizer.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| To drop a zone does no harm in a comparison with a date. | About 40 ways to write `x = y`, for dates and timestamps, where midnight is skipped and where it repeats. Then far dates and `infinity`, before and after the fix. | [A date that equalled no instant, or two](N-functions-a-date-equalled-no-instant-or-two.md). |
| A map's key and a time of day are not cut. | About 100 expressions with maps, times and durations. | [Some still were](N-functions-a-key-or-a-text-was-still-cut.md). |
| Keys, placements, moved filters, limits and reused keys hold around outer joins, NULLs, NaN and `-0.0`. | Over 200 random workflows of up to ten steps, with state and carried tables, against DuckDB. Their inputs had up to 150,000 rows: sorted, consecutive, skewed, or at the ends of their types. Each ran by the usual plan, without optional rules on the plain kernels, with forced shuffles or fetches, and by a random layout. Of those, 22 also ran on one worker, and with spilling. | Nothing. Fourteen large workflows were given up after 40 s by one plan, on an overloaded host, and were not tried again. |
| The same, in chosen corners. | 46 queries by hand: filters above outer joins, empty groups in subqueries, nested keys, bounds on ranks. | Nothing. |

Most of `rewrite/`, `layout/` and `reuse/`, the decorrelation, and the bounds behind skipping were read as well. Faults and failing expressions were not tried.

**Left as it is.**

- `GROUP BY ()`, `GROUP BY (a, b)` with `a` selected, and `ROLLUP((a, b), c)` are refused by DataFusion, whose dialect the documents offer. They now say so.
- A text is cast to the type that it meets, by DataFusion's types. So it was cut to a time's unit in `nullif`, `greatest`, a row and `IN` with a subquery.
  That was [taken up later](attempts-dates-keys-and-times.md).
  Times in two units are refused by `IS DISTINCT FROM`, and by `IN` with a subquery.
- A timestamp without a zone means the later of two repeated times, and `date_trunc` of a date gives such a timestamp.
