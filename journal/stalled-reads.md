# Stalled reads, and columns that outlive an upgrade

Both make a loop wait for rows that nothing has lost.

## Stalled reads

**The problem.** A read that got no answer was repeated only after its timeout of 10 s. On the target day one read in a hundred stalls for 5 s, and every run makes hundreds. A run's stalls also add up,
as its listings, footers and columns are read one after another.

**The measurement.** A cold run over 200 Parquet files in SeaweedFS, on three workers, with the stalling proxy of `bench/workday/stalls.py`. The host was busy, and the build barely optimized. All runs had one digest.

| | seconds, in turns |
| --- | --- |
| no stalls, no second requests | 0.92, 0.59, 0.44, 0.42, 0.37, 0.36 |
| no stalls | 0.95, 0.49, 0.36, 0.39, 0.38, 0.38 |
| stalls, no second requests (as before) | 20.6, 15.6, 25.4, 10.6 |
| stalls; the first draft | 5.58, 1.11, 5.82, 1.04 |
| **stalls** | **1.12, 0.73, 0.69, 0.47, 0.48, 0.77** |

The third and fourth rows are from an earlier series, whose calm runs took 0.49 to 0.83 s.

**The rule** (`s3/hedge.rs`), to which [more was added](a-slow-store-is-no-fault.md#copies). A read whose answer has not begun after eight times the usual delay, and at least 100 ms, is sent again beside the first. It is in the HTTP client, so it also covers listings and a table's log.
Each answer earns a twentieth of such a request (`BATON_S3_HEDGES`), and none is sent while the store says that it is overloaded. So a store that is slow for all gets at most 5% more.

**The wrong guess.** The first draft decided once, after the first wait, and could save up four requests. Two of four runs still sat out a stall. Now it asks again after each wait, sends up to three, and can save up sixteen.
These were changed together, so we do not know which one mattered.

A second mistake was to take the first outcome, even a failure. One copy's 500 then threw away a read that was about to succeed, which failed a test on a busy host.
Now a failure that may pass counts only when no other copy is under way. A timeout counts at once, as the others have waited nearly as long.

| not built | why |
| --- | --- |
| A shorter timeout | It gives up a request that may be about to end, and a slow store would never answer. |
| Hedging an answer that stalls midway | It needs the rest of the range as a new request. Such a read is still repeated after 10 s. |
| Giving a late split to another worker | Idle workers already steal the splits that have not begun. A read that fails for 60 s still ends the epoch. |

## Columns outlive an upgrade

Every file of the cache was named by the program's build, so each upgraded machine read its whole share from the store again. A table's name is a hash of its plan, whose form is the build's own, so tables keep that rule.
A column depends only on what a reader makes of a file. It is now named by the edition and by `READERS_REVISION`.

A digest of the readers' source could not be forgotten, as a number can. But nearly every release touches that source, so it would gain nothing. And workers of neighbouring releases already share one run, which is sound only if they read alike.

`test_columns_outlive_an_upgrade` restarts a fleet with another build's id: the second run reads no value from its source, where it read all. The time that this saves on a fleet is not measured.
