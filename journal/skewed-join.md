# Failure A: a join with 64 inputs, one of them skewed

A join in Baton receives rows from every upstream worker, and can finish an iteration only when all of them have
finished it. This entry is about the flow control that keeps the join's memory bounded when one sender is much slower or
larger than the others. Baton uses credit: a receiver tells each sender how many bytes it may send. It is the first of
three failure scenarios, A to C, that the first design had to survive.

**Problem.** A join cannot finish a version until its slowest input has closed it. Meanwhile the other 63 run ahead, and
the textbook answer, to buffer them, holds more the more data there is. The bound to keep is 32 MiB a worker.

Both designs that we built give each channel a window of credit, and the windows of one worker add up to 20 MiB. They
differ in what a stage does with rows of a later version.

| design | a later version's rows |
| --- | --- |
| own slots | are taken at once, into that version's own join or aggregate, up to eight versions ahead |
| stop the sender | wait until the stage has finished the version before; their credit is not returned |
| unbounded, for comparison | as the first, with windows of a terabyte |

Commit 9800c9e has both (`BATON_FAN_IN=stop`), and d0ad048 removes the second.

## Measured

`bench/failures skew`, and with `--workers 64 --claims 1m`, at 9800c9e. It runs `offices.yaml` with shuffles forced, as the
planner would otherwise leave little to align, and checks each answer. A slow worker runs for 5 ms in every 100. Three
runs each, in turns, on a busy 32-core host (load average 20 to 70). Bytes are the most of any worker in any run.

| claims | workers | a slow one | design | held, MiB | resident, MiB | seconds: median (range) |
| --- | --- | --- | --- | --- | --- | --- |
| 1m | 4 | no | own slots | 6.7 | 134 | 0.31 (0.30 to 0.61) |
| | | | stop | 6.6 | 127 | 0.32 (0.28 to 0.82) |
| | | | unbounded | 7.7 | 136 | 0.37 (0.26 to 0.57) |
| 1m | 4 | yes | own slots | 6.6 | 128 | 5.6 (4.7 to 8.5) |
| | | | stop | 6.8 | 136 | 7.0 (4.9 to 7.2) |
| | | | unbounded | 6.9 | 125 | 5.6 (4.9 to 6.8) |
| 10m | 4 | no | own slots | 8.4 | 254 | 1.76 (1.13 to 2.33) |
| | | | stop | 8.6 | 259 | 1.41 (1.24 to 2.29) |
| | | | unbounded | **74.9** | 279 | 1.34 (1.34 to 2.30) |
| 10m | 4 | yes | own slots | 8.7 | 220 | 28.6 (26.3 to 31.2) |
| | | | stop | 8.6 | 223 | 28.0 (27.2 to 29.6) |
| | | | unbounded | **107.8** | 296 | 4.9 (4.5 to 29.2) |
| 1m | 64 | no | own slots | 1.9 | 113 | 1.45 (1.32 to 1.77) |
| | | | stop | 1.9 | 112 | 1.37 (0.92 to 1.60) |
| | | | unbounded | 1.9 | 113 | 1.40 (1.14 to 1.80) |
| 1m | 64 | yes | own slots | 1.9 | 118 | 6.8 (5.1 to 7.1) |
| | | | stop | 1.9 | 114 | 3.1 (3.1 to 6.4) |
| | | | unbounded | 1.9 | 112 | 4.8 (3.5 to 7.0) |

On 64 workers a million claims fill no window. So later, at 59ba882, `bench/failures skew --workers 64 --claims 10m`:

| a slow one | design | held, MiB | resident, MiB | seconds: median (range) |
| --- | --- | --- | --- | --- |
| no | own slots | 7.3 | 153 | 2.95 (2.92 to 4.22) |
| | unbounded | 14.1 | 149 | 2.40 (1.86 to 4.66) |
| yes | own slots | 7.7 | 144 | 6.2 (4.5 to 6.4) |
| | unbounded | 15.4 | 147 | 6.3 (4.8 to 7.0) |

So there the bytes did grow, from 1.9 to 7.7 MiB. They stop growing only once the windows are full, and we ran nothing
larger on 64 workers.

## What it shows

- **Credit is what bounds the bytes, and the design is not.** On four workers, ten times the data takes them from
  6.7 to 8.4 MiB. Without credit they grow tenfold. Resident memory nearly doubles under every design; we did not profile it.
- **The times do not tell the designs apart.** Every pair of ranges overlaps. So did five turns of `bench/run calibrate`
  at a million claims: 1.14 s (0.62 to 1.92) with own slots, and 1.21 s (0.58 to 2.00) with stopping. We had expected own
  slots to win clearly. In `offices.yaml` the join reads a carried table, so its versions go in order either way.
- **Bounded memory can cost time.** With a slow worker and 10m claims, two of the three unbounded runs took a sixth as
  long. Our guess is that each refill of a window waits for that worker's next 5 ms. We did not look into it.

**Chosen: own slots**, on an argument and not on a number. It held no more, and it lets every stage work on a later
version while a straggler finishes the earlier one, which is what `in_flight` asks for. A table's inlet still stops its
senders, since it would only hoard.

**Tests.** `test_a_skewed_join_holds_few_bytes_however_large_the_data`, `test_a_join_with_64_upstream_workers_holds_few_bytes`.

## A later change to the test

The first of those tests required that 10 million claims hold less than twice the bytes of 1 million. That assumed that the
small run uses up its credit. Since batches are [digested before their version opens](inputs-by-content.md), versions open
further apart, and it often does not. In six runs it held 1.6 to 5.5 MiB, where 05b55ff held 5.7 to 6.7. The test then failed
with 2.0 MiB against 8.4, although the large run held just what it always had. Slowing one worker did not fill the credit
reliably either (1.1 to 6.6 MiB in eight runs). So both runs must now hold under 11 MiB, which is less than twice the least
that 05b55ff's small run held.

An independent check agreed that the old test was wrong and that the new one is as strict. It added that 11 MiB comes from
measurement (13 large runs held 7.9 to 8.6), and not from the credit, which by itself allows about 30 MiB over all edges.
