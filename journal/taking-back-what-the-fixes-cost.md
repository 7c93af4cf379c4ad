# Taking back what the fixes after 0.2.0 cost

**Problem.** [Three `arg_max` with one order took 38% longer, and `list` over `unnest` 16%](what-the-fixes-after-0.2.0-cost.md). On the same 10 million rows and four workers, the
first took 1.1 s of user time in 0.2.0 and 2.4 s since, and the second 7.7 and 10.4 s (two runs each, of fully optimized builds).

## `arg_max`

Calls with one order break their ties by the values of the calls before. For that the second and third packed key, ties and value of every row, and took the least of those bytes. Packing and comparing were over a third of the profile.
The limit is 0.2.0's time: of 10 million rows in 1,000 groups, only a few in a thousand ever have their group's best key.

| option | verdict |
| --- | --- |
| Pack the ties and the value, and give that to the old `arg_max` | By argument: every row is still packed. |
| Give it a struct of them | By argument: every text is still copied, once for each call. |
| **The ties are further arguments, packed only for rows with the best key so far** | Built (`extreme/tied.rs`). A tie may be NULL, so an aggregate now says how many of its arguments it needs. |

Windows still pack every row. `tests/test_ties.py` holds the two ways to one answer.

## `list` over `unnest`

Each item now carries its place, which makes it twice as long. That cost more than the bytes, because `gather` grew a vector for each group three times over: to collect, to send, and to sort. `realloc` and `memmove` had most of the difference in the profile.
Now only the first is left, and it grows once for each item, not twice. States and results are written straight into their column. This serves every `list` and `string_agg`.

## Measured

User time in seconds, three turns each, on a host with a load of over 100, so wall times say nothing. Both builds left the planner, its kernels and the runtime unoptimized; 0.2.0 is optimized.

| | 0.2.0 | before | after |
| --- | --- | --- | --- |
| three `arg_max` | 1.13 to 1.19 | 3.38 to 3.59 | 1.71 to 1.88 |
| `list` over `unnest` | 7.7 to 8.4 | 27.1 to 31.5 | 21.1 to 23.5 |
| `sum(CAST(s AS BIGINT))`, which now [parses integers first](bugs/R3-X-a-failed-cast-names-a-decimal.md) | 0.81 to 0.93 | 1.32 to 1.45 | 1.21 to 1.34 |

The rows were the same before and after. The last query shows that such a build costs about 0.5 s by itself, which would put `arg_max` near 0.2.0. **Neither was timed against 0.2.0 in a fully optimized build.**
