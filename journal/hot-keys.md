# Hot keys

A hot key is one value of a grouping, join or window key that has a large part of all rows. Baton partitions rows by the
hash of their key, and each partition is processed by one thread (a lane), so a hot key can leave all other threads
idle. This entry says how each operator avoids that, and how it [spills](#spilling) where it cannot.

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
| a whole ranking, a running aggregate, `lag`, `lead`, a short `ROWS` frame | range buckets, below |
| a window whose order has few values | [its peers are counted](sorting-less.md) |

## Range buckets

`row_number`, `rank`, `percent_rank`, `cume_dist` and `ntile` need only how many rows come first. So a partition is cut
by the leading bits of its first `ORDER BY` value, each range bucket is ranked on its own shard, and the sizes of the range buckets before
are added (`optimizer/src/rewrite/range_buckets`). Leading bits need no sample, as the splitters of a range partition would.

The whole command, 10 million claims, 16 cores of a quiet host, two runs unless it says otherwise:

| | `percentile`: a third of the rows in one partition | `quantiles`: no partition |
| --- | --- | --- |
| one lane for each partition | 1.9 s (one run, busy host) | 16.6 s (one run, busy host) |
| range buckets, placed by cost | 3.0, 3.1 s | 9.2, 9.8 s |
| range buckets, always hashed by partition and range bucket; loopback priced as such | 1.41, 1.45 s | 2.37, 2.38 s |

The first attempt was no cure. The planner saw that rows sharded by the partition are also together by range bucket, and left
them where they were, so the hot lane had the range buckets to count as well.

## Range buckets for other calls (525e3bd, 27e9264)

| call | what it needs of the other range buckets |
| --- | --- |
| a running `count`, `min` or `max` | the same aggregate of the range buckets before, combined afterwards |
| a running `sum` or `avg` | their exact sum, from which the range bucket's own goes on |
| `dense_rank` | their groups of peers, which are counted after the sort |
| `lag`, `lead`, a `ROWS` frame of up to 200 rows each way | a few rows. Those near the ends of all range buckets meet in one lane, and are done again |

The plain way to a running sum is to add the earlier range buckets' total afterwards. That is wrong twice: a float is rounded twice,
and a range bucket's own sum can overflow where no running sum does. So the total goes into the window, unrounded. Short frames had
the same fault in two places, since a frame that lacks rows can overflow too. We saw the first; the second, among the rows
that only lend themselves to a neighbour's frame, was found by `tests/cases/sql/window_bands.yaml`. An unrounded sum was
first a binary column, which every step copied: 18.2 processor seconds for a running sum over all claims. As a text it
is a code in a dictionary: 15.6 (one run each).

`budgets` has a running sum, a `lag` and a `dense_rank`, and a third of the claims on one desk of the insurer. With range buckets it takes 1.65 to
1.71 s against 4.07 to 4.29 ([conditions](sorting-less.md)). But they cost 1.6 times the processor time, and so gain nothing
on a host with no idle core: 8.3 to 12.4 s against 8.1 to 8.8, at a load of 140.

## Not split

- A window whose first `ORDER BY` value is a text, and a `RANGE` or `GROUPS` frame with an offset, unless the peers are counted.
- `first_value` and the like over an unbounded frame, `IGNORE NULLS` in `lag`, and running `DISTINCT` aggregates. One such call
  keeps all calls of its window in one lane.
- A window whose average partition is guessed at under 16,000 rows (2,000 if most range buckets would be settled), and rows that all have one first `ORDER BY` value.
- With fewer than 32 lanes, a window whose partitions and order are those of a prepared table. That is sorted once, and range buckets
  would be in each iteration. The 32 is from arithmetic, and was not measured.

## Spilling

An independent check paused two runs for good, on four workers of 256 MiB with 24 million rows, of which half had one key: a left join whose smaller side had it, and `median` by group.
The planner had taken both keys for even ones, and more shards part no key. Whatever is listed above as not split paused too.

| option | what became of it |
| --- | --- |
| Look up the other side, in a fallback plan | Not built. A plan with two joins has four ways, and each try is an epoch. A semi join has only one. |
| Cut every window into range buckets, in a fallback plan | Built. `median`, `row_number` and `lag` ended in their third epoch, after 7 s. Eight other windows of eleven still paused: a running sum, `first_value`, long frames, `DISTINCT`, an order of texts or of large ids, which share one bucket. It was removed. |
| **The operator spills** | All end in their first epoch. |

**A join** whose shard would take over half of the memory for tables gets it in blocks (`operators/join/blocks.rs`). Its left rows wait until they fill a block, and then meet each block of the right.
That was quadratic if both sides of one shard are large, as with keys of 600 bytes that were taken for short: the test `join_of_spilled_long_texts` took 28 to 61 s on a busy host. Now, if the left fills a block and the right has over three,
both are divided by a second hash and written once more (`divided.rs`), and each division is joined in blocks. That test then took 13 s, in one run. A key that is hot on both sides stays quadratic, as its result is. A semi or anti join now also stops at a row's first match, where it used to try every pair of a hot key.

**A sort** spills sorted runs in blocks (`order/external.rs`). There is no heap, which would need a comparison of rows for every type. The blocks are read back in the order of their first rows, and sorted again with the usual kernels.

**A window** sorts so, and keeps two bits a row: where partitions and peers begin (`window/spilled/`). Places and frames are then arithmetic on row numbers.
The first idea was to lend each chunk its neighbours, and to carry a total for each kind of function. That needs a rule for each aggregate, and fails for a frame or a group of peers that is larger than memory.
But states merge exactly, so one tree of states over the edges of a chunk's frames serves every aggregate and every frame.

| four workers of one thread and 256 MiB, on three busy cores; one run each | even keys | one key has half |
| --- | --- | --- |
| the left join | 4.0 s | 3.9 s; 3.7 s if it is NULL |
| `median` | 2.3 s | 10.0 s |
| `row_number`; `lag`; `first_value` | | 6.2; 6.4; 7.0 s |
| a running sum; a `RANGE` frame; `ROWS 1000 PRECEDING` | | 10.5; 10.0; 11.4 s |

A spilled partition is still one thread's work, at 0.4 to 0.8 µs a row. Left in memory are one group's list or text, which is a single value, and a window's `DISTINCT` aggregate over a moving frame, whose states do not merge.
