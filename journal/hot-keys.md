# Hot keys

Hashing puts all rows of a key in one lane. If a key has a third of the rows, 16 cores are then as fast as 3, and 400
machines too. The usual cure is to detect hot keys and salt them. That needs statistics before the loop, and a key that
is computed from the state can become hot in any iteration. So instead the planner assumes that any key with many rows
for each value may have 30% of them on one, and has a way for each operator in which that does not matter.

| operator | how the hot key's rows stay spread |
| --- | --- |
| `GROUP BY` | each lane aggregates first, and sends one row for the key |
| `count(DISTINCT x)` | two levels, of which the first is keyed by the pair |
| a join | the rows stay. The other side is copied to them, or each worker asks for the keys that it has |
| a ranking with `place <= k` | each lane keeps its own first k |
| `sum(x) OVER (PARTITION BY k)` | becomes a `GROUP BY` and a join |
| a whole ranking | bands, below |

## Bands

`row_number`, `rank`, `percent_rank`, `cume_dist` and `ntile` need only how many rows come first. So a partition is cut
by the leading bits of its first `ORDER BY` value, each band is ranked on its own shard, and the sizes of the bands before
are added (`plan/src/rewrite/ranks.rs`). Leading bits need no sample, as the splitters of a range partition would.

The whole command, 10 million claims, 16 cores of a quiet host, two runs unless it says otherwise:

| | `percentile`: a third of the rows in one partition | `quantiles`: no partition |
| --- | --- | --- |
| one lane for each partition | 1.9 s (one run, busy host) | 16.6 s (one run, busy host) |
| bands, placed by cost | 3.0, 3.1 s | 9.2, 9.8 s |
| bands, always hashed by partition and band; loopback priced as such | 1.41, 1.45 s | 2.37, 2.38 s |

The first attempt was no cure. The planner saw that rows sharded by the partition are also together by band, and left
them where they were, so the hot lane had the bands to count as well.

## Not split

A running sum, `lag`, `lead` and `dense_rank` still sort each partition in one lane, as does any ranking by a text or a
date, or one whose average partition is guessed at under 16,000 rows. So do rows that all have one `ORDER BY` value.
