# Five workflows by an independent check

It wrote them from the tutorial and the page on workflows, without reading the engine, and again for DuckDB with the fixed part made once. All rows equalled DuckDB's.
These are processor seconds on 2 million claims, in three turns on two cores of a busy host. The build was c1e549df, which has neither the search of ranges nor the everyday functions.

| workflow | Baton | b5b3acb8 | DuckDB |
| --- | --- | --- | --- |
| masks of the notes' text | **34.5, 34.5, 35.3** | 34.6, 34.4, 36.0 | 12.5, 12.2, 12.0 |
| the same, reworded | 12.0, 12.0, 12.5 | | |
| the k-core of a graph | 1.1, 1.0, 1.0 | 1.1, 1.1, 1.1 | 2.0, 2.0, 1.9 |
| storms, by a join on a range | 3.8, 3.7, 3.8 | 3.8, 3.8, 3.8 | 8.1, 8.1, 8.2 |
| a median polish | 3.1, 3.2, 3.1 | 3.2, 3.2, 3.0 | 10.2, 10.3, 10.4 |
| bonus and malus, in a carried table | 2.1, 2.2, 2.0 | 3.9, 3.9, 3.9 | 8.6, 8.6, 8.5 |

Only the carried table has gained. The mean is 0.88 of b5b3acb8's time, for an aim of 0.3. Three first drafts were accepted as written.

**Not mended:**

- A fixed regular expression that is selected beside columns that depend on the state runs in every iteration, and takes 80% of the first workflow. In a step of its own it runs once. That was [mended later](five-more-workflows.md).
- The k-core spends 42% of its loop on filling tables.
- `FILTER (n < 5)` without `WHERE` got only "expected )".
