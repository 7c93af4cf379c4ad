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

## With the fixes since ab9d6347

The method and the kind of host are the same, with the seeds 9241 and 9242, and one turn of each commit to warm up. The start is a42355aa again, so the ratios include the costs above.
The two sums run four iterations over the 20 million claims. Each CSV batch has a million rows, whose amounts are summed in 50 groups.

| what | a42355aa | a60eb0ee | ratio of medians | the likely cause |
| --- | --- | --- | --- | --- |
| `up` | 78, 88, 96 | 88, 90, 108 | 1.02 | |
| `calibrate`, cold | 642, 671, 665 | 668, 695, 688 | 1.03 | |
| the same, warm | 506, 438, 556 | 528, 550, 544 | 1.08 | C1 to C4, as above |
| its submission alone, warm | 58, 89, 102 | 108, 74, 71 | 0.83 | |
| `daily` | 360, 412, 435 | 361, 416, 427 | 1.01 | |
| a stream of four CSV batches | 342, 341, 407 | 553, 595, 607 | 1.74 | the checks of [later batches](bugs/R2-N-csv-later-batches-raise-no-doubts.md) and [totals](bugs/R2-N-csv-totals-without-a-label-were-counted.md), on top of A4 and A13 |
| `sum(CAST(claim_id AS DECIMAL(14,2)) / (11 + $iteration))` | 158, 166, 176 | 192, 243, 217 | 1.31 | [quotients are rounded](bugs/R2-N-sql-a-quotient-was-cut.md) |
| `sum(power(claim_id + 0.5, 1.0 / (2 + $iteration)))` | 108, 107, 132 | 192, 209, 209 | 1.94 | [Q10](bugs/R2-Q10-five-expressions.md): `power` goes row by row |
| `status` of a run | 16, 14, 16 | 13, 18, 19 | 1.13 | |
| `status --workers` | 15, 14, 18 | 13, 16, 20 | 1.07 | |
| a backup of those runs | 79, 87, 128 | 77, 110, 118 | 1.26 | B4 to B6, as above |

Only the ranges of the CSV stream and of the two sums do not overlap. The causes were not measured apart.

The turns' digests were not equal, and cannot show that the rows were: they were MD5 sums of the output files, and where files end depends on timing. Those of `calibrate` and `daily` differed in every turn
of either commit, and that of the CSV stream in a60eb0ee's warm-up alone. So these three were run again on another host, untimed, with the same seeds and sizes, at least twice each, by a42355aa and by a working build
from about 6171f24f, shortly after a60eb0ee. `baton digest` was the same in all runs of each. The warm-up's odd sum came again too, with the same rows in four files instead of three.

Not measured: ab9d6347, and so the later fixes alone; forks, lake tables, PostgreSQL, Kafka, S3, secured or large fleets, drains and rolling restarts. The results of the two sums were not compared.

## With the fixes since e1995913

The same method, with the seeds 5573 and 5574, against a42355aa. The partitioned folder has the 20 million rows in 28 files that Baton wrote, one in each `day=2026-01-NN/`, each with a column `day` of its own.
Its run groups by that column in four iterations.

| what | a42355aa | 5a68893d | ratio of medians | the likely cause |
| --- | --- | --- | --- | --- |
| `up` | 93, 106, 96 | 111, 103, 109 | 1.14 | |
| `calibrate`, cold | 680, 666, 656 | 722, 644, 684 | 1.03 | |
| the same, warm | 549, 487, 560 | 601, 550, 517 | 1.00 | |
| `daily` | 391, 493, 456 | 451, 430, 355 | 0.94 | |
| the CSV stream | 444, 408, 377 | 720, 653, 597 | 1.60 | as above |
| the sum of quotients | 180, 198, 172 | 251, 228, 206 | 1.27 | as above |
| a backup of those runs | 78, 98, 100 | 110, 106, 83 | 1.08 | each write is read back |
| the partitioned folder, cold | 105, 100, 110 | 872, 755, 797 | **7.59** | [the column is compared with its folder](bugs/R2-N-lake-a-folder-shadowed-its-files-column.md), as text where statistics do not settle it |

Only the ranges of the CSV stream, the quotients and the partitioned run do not overlap. The causes were not measured apart. `baton digest` was the same in all turns, but for the quotients, whose rounding has changed.
Kafka, S3, PostgreSQL, secured or large fleets, and later commits were not timed.
