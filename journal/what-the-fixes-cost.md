# What the fixes since a42355aa cost

The two commits were built with `cargo build --release`, and timed in turns, three times each, on an idle host with 32 cores of an AMD EPYC. Each turn made its data anew
(`baton gen --claims 20000000 --seed 8127`, and 2 million with `--streams --seed 8128`) and started four workers with `baton up`. The times are those of whole commands,
in milliseconds, in the order of the turns. Cold means that Baton's cache is empty; the files were in the system's. Both commits gave the same digests.

| what | a42355aa | 86e8bc23 | ratio of medians | the likely cause |
| --- | --- | --- | --- | --- |
| `calibrate`, cold | 635, 673, 753 | 659, 685, 742 | 1.02 | |
| the same, warm | 480, 532, 507 | 495, 557, 596 | 1.10 | C1 to C4 |
| its fork at version 50 | 285, 232, 349 | 303, 260, 287 | 1.01 | |
| over a Delta table, cold | 630, 670, 764 | 714, 796, 787 | 1.17 | A7, A8: the vote and the digests |
| the same, warm | 433, 431, 573 | 513, 540, 602 | 1.25 | the same |
| its submission alone, warm | 61, 86, 40 | 103, 84, 127 | 1.69 | the same |
| over 2 million claims as CSV | 797, 864, 907 | 925, 1017, 993 | 1.15 | A4, A13: more evidence from each field |
| `daily`, a stream of 2 million claims | 298, 418, 405 | 372, 376, 451 | 0.93 | |
| a backup of those runs | 80, 101, 104 | 99, 114, 125 | 1.13 | B4 to B6 |
| a second one | 22, 35, 38 | 56, 49, 55 | 1.57 | B5: it reads back what it reuses |

Only the ranges of the CSV run and of the second backup do not overlap. The causes were not measured apart. A first submission over the Delta table took 125, 95, 96 and 98 ms
before, and 136, 132, 150 and 140 at f41d030b.

Not measured: large fleets, S3, Kafka, PostgreSQL, a catalog of five, and streams with wide batches, which are now read whole for their digests.
