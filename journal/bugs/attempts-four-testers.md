# What independent testers found at 715ab1c1, and in the fixes that followed

Each tester had the code, the promises and the known bugs, and showed every find on unchanged programs, as separate processes. Each bug's file says who found it.

## The system

| part | what was tried | bugs |
| --- | --- | --- |
| the promises | [34 recorded scenes](../checking-the-promises.md#commit-715ab1c1) | 2 |
| the core | about 1,200 random workflows, with other rules, 50 workers, little memory or warm caches; 176 long loops under faults against a model; 743 queries against DuckDB | 2 |
| clients and connectors | about 1,580 Parquet inputs, 272 larger runs, 166 streams, 70 runs of random types, 4,000 odd requests, and 2,400 reads under faults | 8 |
| the operator's tools | 467 random procedures on 12 clusters under load, with 862 runs; single histories of certificates, formats and folders | 9 |

Eight of their leads were followed, and five were bugs. The others: `date_part('day', …)` of an interval of hours is 0, and `CET` is a zone's name, as in DuckDB;
200 nested calls took no longer to plan than before.

## The fixes

A new tester tried each fix. The failed attempts are in the bugs' files.

| fixes | what was tried | finds |
| --- | --- | --- |
| structs, deep queries, long numbers, intervals, INT96, CSV, `why`, nested values | about 420 cases, on the old and the new build | 5, of which 3 were new faults |
| paused streams, stalled disks, replays, gateways, `--overwrite`, `up`, `certs`, a killed run's folder | 32 histories, 62 runs behind a gateway, 148 signals | 5, of which 3 were new faults |
| `forget` and drains after a restore; workers without the catalog | 79 rounds of power cuts and restores, and 90 random procedures | 3, of which 2 were new faults |
| the second form of the first two rows | 104 queries on three builds, 16 cases in S3, 55 commands | 4, of which 3 had new faults |
| members of another cluster; shown epochs | 53 faults with moved members, 190 random procedures, 9,651 statuses over 19 losses of the catalog | a false reason; and an epoch of 0 after a change between two unreleased builds, which was left |
| the third form for numbers and structs; halves, intervals, `trim`, `jsonb`, copied folders | about 330 queries, 22 deliveries, 37 states of folders | 3, of which 2 had new faults |
| workers that have left; a replay that reads alone | 140 faults and procedures beside 65 drained names, 41 probes, 23 replays | 3, of which 2 were new faults |
| drains and copies of a catalog; learners; the last forms in SQL | 45 rounds of power cuts and restores, 30 drains, 56 random procedures, 64 queries | 2 new faults: one is mended, and one is a recorded cost |
| a slow stale copy, hung voters, and retired names | 4 replays, 4 faults of the catalog, 3 restarts | 1 incomplete fix |
