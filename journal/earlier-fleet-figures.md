# Earlier figures on fleets

These sections stood in [journal/measurements.md](measurements.md#on-a-fleet) until the figures from 40 machines of 8 cores replaced
them. Only their links have been changed, so the aims are those of their time. `bench/fleet` no longer needs `--out`.

## On a fleet

**The target, 10 billion claims on 400 and on 1,000 machines, was not run**: a fleet of 400 could not be set up. These
runs have the target's 25 million claims a machine, on virtual machines of one core and 4 GiB whose speeds differ by up to
three times, and whose network shares the core. Three etcd members and the client share one more machine. The claims are
synthetic: each worker makes them as it reads, which took 4 to 6 s of its time on average. Each figure is one run of
`bench/fleet calibrate --cluster ADDRESS --claims N --workers W --out DIR`; [all runs](../bench/results/fleet.jsonl) are kept.

One fleet can be nearly twice as fast as the next, so compare only within one. In seconds:

| fleet | machines | claims | commit | | first saved version | an iteration | submit to last row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| C | 64 | 1.6 billion | **c1453e9** | cold | 41.8 | 0.33 | **79.3** |
| | | | c1453e9 | warm | 1.3 | 0.31 | 37.7 |
| | | | 7a59584 | cold, twice | 45.6, 41.3 | 0.29, 0.28 | 79.6, 74.4 |
| | | | 7a59584 | warm, and [planned again for the worse](top-k-pushdown.md) | 1.3 | 0.67 | 71.3 |
| | | | b44b8d8 | cold | 40.6 | 0.77 | 123.7 |
| | 25 | 625 million | c1453e9 | cold | 29.1 | 0.43 | 75.9 |
| | 64 | 100,000 | 7a59584 | `--in-flight 1` | | 0.032 | |
| B | 64 | 1.6 billion | about ed04515 | cold, three times | 22.9 to 25.2 | 0.16 to 0.17 | 43.6 to 45.7 |
| | | | about ed04515 | warm, twice | 0.8 | 0.20, 0.16 | 21.2, 24.4 |
| | | | b44b8d8 | cold | 23.2 | 0.44 | 67.2 |
| A | 64 | 1.6 billion | b44b8d8 | cold | 46.2 | 0.81 | 133.1 |

The gain since b44b8d8 is mostly from [the sieve](sieve.md) and [top-k-pushdown](top-k-pushdown.md). More than half of a cold
run is now the work before the loop. These are from earlier commits, on two other fleets, and were not measured again:

| machines | claims | commit | | first saved version | an iteration | submit to last row |
| --- | --- | --- | --- | --- | --- | --- |
| 19 | 475 million | eebbad1 | cold | 18.4 s | 0.43 s | 62.7 s |
| 48 | 475 million | eebbad1 | cold | 9.6 s | 0.20 s | 29.4 s |
| 48 | 1.2 billion | eebbad1 | cold | 23.2 s | 0.46 s | 72.2 s |
| 48 | 1.2 billion | eebbad1 | warm | 0.7 s | 0.45 s | 48.6 s |
| 48 | 1.2 billion | eebbad1 | cold, [one machine at half speed](slow-machines.md) | 33.1 s | 0.51 s | 93.8 s |
| 64 | 1.6 billion | 277a857 | cold, two seeds | 32.0, 29.2 s | 0.41, 0.51 s | 77.4, 77.9 s |
| 64 | 1.6 billion | 277a857 | warm, shards not moved | 0.7 s | 0.48 s | 49.3 s |
| 64 | 1.6 billion | 277a857 | the same, one machine destroyed after 15 s | 0.6 s | 0.46 s | 51.1 s |
| 48; 64 | 100,000 | eebbad1; 277a857 | `--in-flight 1` | | 7.2 to 8.1 ms; 7.8 ms | |

![Time against the number of machines, drawn by bench/plot-fleet](../docs/pictures/scaling.png)

- 2.5 times the machines were 2.1 times as fast. From 19 to 64 machines an iteration slowed by 1.2 times at most; at c1453e9
  it was no slower on 64 than on 25.
- Runs over the same claims gave the same `baton digest`: on 19 and 48 machines, and with and without faults. At 100
  million claims, 63 machines gave the digest of a run on one host that matched the oracle. The larger answers have no oracle.
- The feared failures, once each on 48 machines with one slowed (`BATON_TRACE=1 BATON_STRATEGY=shuffle BATON_ROUTING=mesh`):
  `offices` at 1 million claims held at most 2.0 MiB a worker for alignment; and a worker was frozen and then killed with
  about 750 markers on their way to it, which left the digest of `calibrate` as it was.
- [The mesh beside the grid](mesh-or-grid.md), on 16, 32 and 64 machines: at 64 the grid halves an empty iteration.
- *An extrapolation:* the first saved version came 13 s later on 64 machines than on 25, on fleet C. At that rate for each
  doubling, 400 such machines would take about 105 s. Nothing above 64 machines has been measured.

## 1,000 workers on one host

`bench/wide fleet calibrate --claims 1m --workers 1000`: 1,000 processes of one thread, and three etcd members, on a 32-core
host. Three runs at 4f5a783. Every answer matched the oracle's.

| | to reach | measured |
| --- | --- | --- |
| `baton up --workers 1000 --etcd 3` is ready | 60 s | 4.7, 2.0 and 2.1 s |
| an idle worker, resident | under 50 MiB | 30 MiB (at most 33), 13 of them its own |
| the same after a run | | 21 to 22 MiB (at most 34), 15 of them its own |
| idling: all workers together; the catalog | | 0.6 cores and at most 95 packets a second to each other; 0.02 cores |
| `calibrate` on all of them | right | 6.7, 7.3 and 6.7 s |
| the same, warm, with 10 workers killed at once | right | 5.4, 7.1 and 5.4 s; saving went on 0.8 to 1.3 s after the kill |

What is not a worker's own is the program's pages, which all workers of a host share, and which an idle one unmaps. A calm
run had two epochs; in a further run, whose log we read, the second was for a better plan.

With almost no data and `in_flight` 1, an iteration of `calibrate` took 19 ms (17 to 23) on 400 workers
(`bench/wide iteration calibrate --claims 100k --workers 400 --repeat 3`), and at 89e0f81 45 ms on 1,000.

## 120 analysts

58 one-core machines with 4 GiB, three etcd machines and one for the clients, at commit 68e613c. Their traffic goes through
tunnels that use the same core, and their processors differ by up to 3 times. The claims are synthetic, and making them is
part of a cold run's time. There are 120 different runs, of four workflows: 102 small (200,000 claims), 16 large (5 million)
and 2 over all the data (200 million). These are all the loads that were run at that commit. The raw results are in
[bench/results/analysts](../bench/results/analysts), and the earlier, worse ones in [the journal](a-crowded-fleet.md).

```
bench/analysts alone   alone.jsonl --cluster WORKERS
bench/analysts at-once alone.jsonl --cluster WORKERS                            # on a fresh fleet
bench/analysts loop    alone.jsonl --cluster WORKERS --think 5 --seconds 160    # or --up 24 --kill 60, on one host
```

**All at once**, with a machine lost after 8 s: the last ended after **30.0 s**. One after another they take 99.4 s.
That is 0.30 times, where 1.25 was to be reached. It is below 1 because a small run alone leaves most machines idle.

**In a closed loop**, each analyst thinks for 5 s on average and submits the next run, for 160 s; then the queue drains. A
machine dies in silence every minute, to the end, and is back 42 s later. In the cold loops one of them was the scheduler.

| | alone | after the runs alone | cold | cold, `--think 0` |
| --- | --- | --- | --- | --- |
| runs, in seconds | 120 in 99 | 1,595 in 277 | 1,966 in 268 | 1,998 in 271 |
| workflows an hour | 4,346 | 20,748 | 26,401 | 26,533 |
| small: median, 99th percentile | 0.46, 1.13 s | 0.67, 1.67 s | 0.65, 1.79 s | 0.91, 3.46 s |
| large | 2.0, 2.7 s | 57, 128 s | 31, 84 s | 73, 154 s |
| all the data | 7.3 and 9.5 s | 125, 228 s | 62, 131 s | 115, 196 s |
| a small run against its own time alone: median, 99th percentile | | 1.4, **3.2** times | 1.4, **3.5** times | 1.8, **8.1** times |

The 99th percentile was to be within 5 times. It is with thinking time, where the very worst took 5.8 and 9.5 times, each at a
death. **Without thinking time it is missed**: the loop then begins with 102 small runs at once. The large runs' times are
nearly all waiting, as 120 analysts ask for far more than these machines can do.

Every output had the digest of the same run alone, which is also its digest at d02a9ff. There the 102 small runs agreed with
the oracle (`bench/analysts-oracle`), the 16 large ones with runs on one host, and the two largest only with themselves.

**The catalog**, with 1,000 workers on one host, 120 live runs that wait for a stream, and 3,000 finished ones: 297 writes a
second, 0.9 MB/s read, and 0.63 of a processor for etcd (`bench/catalog-load --workers 1000`).
