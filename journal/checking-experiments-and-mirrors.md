# Checking experiments, tables, mirrors and backups

An independent check of what came after fc3fce1. Its promises are P100 to P108 in [journal/promises.md](promises.md).

## The problem

[The earlier checks](checking-the-promises.md) compare each run with the same run without faults. An amended run has no such twin, since the
engine picks the version. Nor has a run over a table that changes. And no scene left a machine dead after a power cut, as the witnesses waited for it.

| how to know the right rows | verdict |
| --- | --- |
| Run it again without faults, with the amendments that `show` lists | A lost amendment is lost on both sides. |
| The oracle on DuckDB | It serves `test_experiments.py`. A scene has dozens of runs of thousands of versions. |
| **A workflow small enough to play in Python, given only what was acknowledged** | Each version depends on all before it, through the state and a carried table, so no slip heals. |

## The method

Five recorders run beside each other, send each command to a random worker, and log what came back with its times. Their judges see only those logs.
`test_experiment_checker.py` tampers with a right record in twelve ways, to show that the new judges can fail.

- The usual load, and orders that must stay in force.
- Amendments, which are sent twice, forks with and without a change, and previews. Half of the parents are deleted.
- Runs over a Delta table, an Iceberg table, `.csv.gz` partitions and PostgreSQL, which gain a day every 3 s, and over the run before.
  Each must end with a day that was current during its submission, and so must its fork, which prunes otherwise.
- A backup every 5 s. Up to four are restored into new clusters, and held against what was acknowledged before they began.

Each machine is a network namespace of one host, beside three members of etcd. So no write that was not synced is dropped: only the simulator does that.

Each scene ran once with seed 1, on four cores of a busy host, as the parts were finished. **None showed a breach.**

| scene | the engine had | faults | operations recorded |
| --- | --- | --- | --- |
| `experiments`, without orders and backups | witnesses | 10 | 4,746 |
| `power` and `stragglers`, without inputs and backups | mirrors | 19 | 11,127 |
| `experiments`, without orders; `brief` | mirrors and backups | 14 | 4,861 |
| `secured` | the same | 17 | 13,661 |

One more play of `brief` was cut off unjudged, as its analysts went on forking after the faults. Each such fork repeated up to 2,000 iterations, in 40 s. They now stop with the faults.

## After the last change of the engine

| scene | faults | operations recorded | breaches |
| --- | --- | --- | --- |
| `power` | 10 | 4,599 | none |
| `experiments`, with `raking`, `segments` and `mixture` added to its load | 10 | 4,267 | none |
| `stragglers` | 4 of 9 | 6,750 | **It did not finish.** |

`stragglers` cut the worker at the first address off from the catalog. That one takes 5 s to refuse a list of runs, and a list is not hedged, so the
scene's `status --timeout 2` failed 25 times in a row, until the scene gave up. Runs were saved all along, and the record has no wrong row and no order that was undone.
Its closing reads were never made. Lists of runs and of workers are now hedged like a status. The worker itself still waits its 5 s for the catalog.

## What staged histories found

| history | finding |
| --- | --- |
| `table --format csv`, and that file to `amend`, as the manual says | **A wrong state, in silence.** `-amount > 5` kept the apostrophe that guards a spreadsheet, and an empty text became NULL. Mended. |
| Three workers of 32 MiB; four endless runs that fit one at a time; then a run of 0.2 s | Nine of nine waited 93 to 159 s, behind a turn of each long run. Mended: two then waited 31 and 32 s, which is one turn. |
| A preview of the newest version of a run that had gone back to the queue | It repeated the run from iteration 1. The rows are right; the cost remains. |
| Forks of forks, with `until`, other pruning, a changed file that was pruned, a replaced model | none |
| 93 conditions on NaN, long texts, decimals, zones and 64-bit limits, with and without pruning | none |
| 60 runs over the same Parquet and CSV files, in other partitions and with other types | none |
| 16 odd tables of PostgreSQL; 9 damaged or odd gzip files; a Delta table that is made anew or restored | Each was read rightly or refused by name. |
| A cluster grows from 2 machines to 5, drains to 2, or has each machine emptied along with the catalog | none |
| 46 forms of aggregates against DuckDB, and 26 models against their libraries | Two differ in the eighth digit, at a mean of 10⁹, where DuckDB rounds. One model, with large values, is 2 × 10⁻⁵ off. |

## A test that was wrong

A scene once reported that nothing was saved for 39 s after a power cut. Its own record had saves after 3.1 s. The probe had begun after a rest, while
etcd kept losing its quorum on an overloaded host. The same limit of 30 s is now judged from the record, for every run of the load and after every outage. Someone else has checked that change.

## Tests that were changed

Every test that was changed or removed after 381f21d1 was read for its history, limits and seeds. The mirrors rewrote most of them. Tests in which two machines carry on
keep their history without a spare machine, and most have a twin with one. Seven replacements were weaker, and were mended:

- The simulator's operator could forget a drained worker, which would have hidden a wait for it.
- `last_witness` had got another history, and `stray_record` planted a field that nothing read.
- Nothing tested the reading of a witness's state in format 8, leftovers beside a submission, or the rescue of late records. The restored tests of that found that a rescue could undo a cancel.
- Nothing tested the reason of a run that silent requests to S3 hold up.
