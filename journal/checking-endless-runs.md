# Checking endless runs, and the old bugs again

An independent check of Kafka, `refresh`, `retain` and deletes, whose promises are P109 to P113 in [the list](promises.md).

## The problem

[The other judges](checking-experiments-and-mirrors.md) play a run from version 1. Here the clock decides the cuts and the refreshes, and `retain` may
drop a version before any client has read it.

| how to know the right rows | verdict |
| --- | --- |
| Play the cuts and refreshes that `show` lists | It believes the engine, and old ones go with their versions. |
| Deliver everything to PostgreSQL | Then `retain` always waits for the database. One of the two runs does so. |
| **Each version's row has its batch, its state and its carried table** | A version is judged by the two before it, and a running sum covers those that nobody read. |

The scene `endless` has a real broker, with a quarter of the transactions aborted. Its broker never fails: `tests/kafka` and the histories below do that.
`test_endless_checker.py` tampers with a right record in twelve ways.

## What was found

| history | finding |
| --- | --- |
| A broker loses the end of its log while the run is paused, and producers write past the old end | **Three committed records were passed over in silence.** The run now fails, and says why. |
| A record comes late, and then the holders of its version are lost | **The run could not go on**, as the cut was treated like what can be computed again. It is now on `f + 2` machines. The judges had passed this record: it showed only in one status's reason, which they now check. |
| An `XGBClassifier` that stopped early | `predict` used all trees, as the manual said, and was up to 0.26 from `predict_proba`. Mended. |
| 119 reads of Delta and Iceberg with odd partitions, filters and changes of schema; 20 other kinds of model | none |
| 22 loops over NULLs, outliers and dangling keys, on 3 and 5 workers | none: the same digests before and after the work on tiles. DuckDB could run 20, and agrees. |
| Forks, previews and backups at the edge of `retain`; seven spoilt refreshes; a sweep through two kills | none |
| An open transaction; partitions added in a pause; 18 odd records; read records that expire before each disk is emptied in turn | none |

## A scene that was wrong

`power` with seed 2 never came back. After a power cut with one empty disk, etcd took most of the scene's 10 s of rest to start, and the next cut left a machine dead.
An empty disk and a dead machine are more than one spare machine covers, so the catalog rightly waited, and said for whom. `brief`, which the gate plays, had the same race
with 3 s, and failed when that worker was delayed by 5 s. A power cut now waits until every worker has noted a batch. Faults, limits and seeds are the same, and someone else has checked the change.
The scene has to read the workers' disks for that: no status tells an operator that an emptied machine counts again.

## The bugs of ae3bbdf

Their 161 scripts were run on ddb02e3, for the first time since the catalog and the inputs were redesigned. **None of the bugs was seen to be back.** 148 held at once. Five more held on a
quieter host: four had run out of time in their control, and that of H31 had lost its catalog at a load of 250. Eight no longer reach their situation:

| bug | why | the test in its place |
| --- | --- | --- |
| H8 | It spoils a witness's file. | `test_the_first_worker_cannot_read_its_disk_and_the_others_name_it_until_it_is_forgotten` |
| H5 | the same | `test_a_sink_writer_that_reaches_no_saved_rows_is_replaced` |
| L13 | its fix | `the_incarnation_outlasts_an_error_only_if_every_write_does` |
| H23 | its fix | `test_a_run_waits_and_says_why_while_no_machine_has_its_mount` |
| W36 | its fix | `test_no_switch_decides_whether_damage_is_noticed` |
| W53 | It finds no id in the console's first column. | `test_paging_skips_no_row_where_a_worker_cuts_pages_short` |
| O1 | Its eight runs no longer queue. | `test_runs_that_have_not_begun_name_an_outage_and_not_the_queue` |
| H1, for `why` | Its row is before the 1,000 versions that `why` searches. | `test_the_next_epoch_and_readers_do_without_a_stalled_disk` |

## The scenes

Each ran on three cores of one host, with the nodes' folders in memory, so no write was dropped and no sync took time. While the parts were being finished, `endless` with seed 2, `power` with seed 2 after its
repair, `stragglers`, `spilling`, `replanning` and `s3` showed no breach.

Then each of these ran once on 07ae748, with seed 3, the first four beside the whole gate. **None showed a breach.** `wide` and `slow` were not played.
A change to one comparison in the logarithm is later.

| scene | faults | operations recorded | next saved version: median, worst |
| --- | --- | --- | --- |
| `endless` | 13 | 11,033 | 1.2 s, 3.7 s |
| `power` | 10 | 5,693 | 1.9 s, 16.1 s |
| `stragglers` | 9 | 7,189 | 2.3 s, 21.7 s, in a storm of faults |
| `experiments` | 10 | 7,820 | 3.2 s, 11.4 s |
| `s3` | 12 | 35,670 | 0.2 s, 3.6 s |
| `secured` | 17 | 17,515 | 3.6 s, 11.0 s |

The times are those of the usual load, and not of the endless runs. After these plays, one demand of `endless.py` was narrowed, which someone else has checked:
a run may say that its versions came out differently while all three machines with a cut are down.

## Commit cfa14fe4

Each scene ran once with seed 8, up to two at a time on three cores of a host whose load was 100 to 260. **None showed a breach.** No scene drains a worker, so that commit's own change was only read.

| scene | faults | operations of the usual load | next saved version: median, worst |
| --- | --- | --- | --- |
| `wide` | 14 | 6,777 | 1.4 s, 27.2 s, for a stream while the fleet was cut in halves |
| `slow` | 9 | 2,512 | 0.6 s, 1.2 s |
| `endless` | 13 | 7,395 | 1.2 s, 4.1 s |
| `power` | 10 | 3,017 | 0.7 s, 5.4 s |
| `stragglers` | 9 | 3,879 | 1.0 s, 4.9 s |
| `experiments` | 10 | 3,841 | 3.7 s, 4.1 s |
| `s3` | 12 | 9,583 | 4.8 s, 23.7 s |

Ten earlier plays, with seeds 4 to 7 on builds from 415610e5 on, included `secured`, `spilling` and `replanning`. None had a wrong or lost row. Two are worth noting:

- **The checker failed `wide` with seed 4,** on 415610e5: followers waited 5.2 and 10.7 s, where it allows 5. A single request took a median of 5.0 and 2.3 s just then, so this was put down to the load, which is not proven.
- `secured` with seed 6 passed, but its next save after the catalog was emptied took 41 s, which spans the next outage of 22 s. That was not traced. With seed 7 it took 1.2 s.

These had never been tried. Each was compared with a model in Python, a plain consumer or DuckDB, and none gave a wrong row or hung. The last ran on cfa14fe4, and the others on 415610e5.

| history | finding |
| --- | --- |
| Delta, Iceberg and Parquet inputs are refreshed, in a folder and in S3, while they are overwritten, vacuumed or made anew, and workers die | none |
| A mock of a REST catalog, with a login, refuses or fails during a refresh | A refused login was told as an error in the workflow. Mended. |
| 60 forks and previews of runs whose `retain` keeps dropping versions, with kills | none |
| Three brokers: a leader is killed, stopped, frozen or emptied; two or all are down; partitions are added | Three runs had each of 13,181 committed records once. A killed leader cost about 12 s, and a frozen one 22 to 36 s. Even an orderly change of leader can end an epoch. |
| 320 random loops at the limits of each width of integer, with AVX2 and with AVX-512 | none |
