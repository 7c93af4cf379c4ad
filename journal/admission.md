# Who runs now, and where

Many analysts share one fleet, so something must decide which runs start now, which wait, and which workers each gets.
That is the scheduler. This entry explains where it keeps its queue, and how it places runs so that those over the same
data can share the tables that were prepared from it.

**Problem.** Every run began at once, on the worker that got its submission and others chosen by its id. So runs over the
same claims seldom met each other's prepared tables, nothing held memory back, and no one could say who was waiting.
There is no leader of the cluster to ask, by choice ([who-coordinates-a-run.md](who-coordinates-a-run.md)).

## Where the queue is kept

Weighed, not built, but for the last.

1. **On each worker**, as reservations. Runs with overlapping worker groups must take them in one order or deadlock, a wide run
   needs a round with every worker, and no one knows a place in the queue.
2. **In one key of the catalog.** Each admission and each end is a swap of that key, contended by every waiting run. A dead
   coordinator's reservation stays until someone takes it out.
3. **In the runs' records.** A reservation ends with its run, in the same write. But whoever decides must list the records, which
   was already the catalog's heaviest load, and one admission changes the place of all who wait.
4. **In the memory of one worker**, the scheduler: the first by name that answers. Applicants and coordinators repeat themselves each
   second, and are forgotten after six.

**Chosen: 4.** Admission affects only time, so it can do without agreement. Two schedulers admit too much, and runs spill. A
worker that reaches no scheduler is its own. Nothing is durable, so nothing can leak. Recovery does not ask. The price: a new
scheduler admits no one for 1.2 s, until it has heard from every coordinator.

## Placements

Each set of data orders the workers by a hash, and that order is cut into placements of the run's width. A run gets the least
busy placement that has room, and one that has its tables may be busier by one run. Only one run prepares; others wait for its
first version. The scheduler also names the coordinator, or all would stay where they were submitted.

24 variants of calibrate, submitted together: 10 iterations, 4 million claims, 4 workers each, on 16 workers of a busy host.

| | workers' processor time | their peak memory, added up |
| --- | --- | --- |
| worker groups by the run's id | 46.1 and 41.4 s | 7,194 and 7,264 MiB |
| placements by the data | 17.9 and 18.6 s | 2,799 and 2,786 MiB |

The first row is an earlier binary, so some of the difference may come from other changes.

We first meant the scheduler to remember warm worker groups and to form new ones from idle workers. On paper, a busy fleet then forms a
new, cold worker group whenever any 14 workers have a free slot. With a cap on their number they become a partition of the fleet,
which a hash gives without state.

## Turns

- Small and large runs have separate queues, slots and memory. In one queue, the room that is kept for a large run at its
  head would hold up every small one.
- Analysts go round by round. Ordering by "runs that this analyst has admitted" was dropped on paper: one endless run would put
  its owner behind everyone, for ever.
- The first run without room is counted as admitted, so those behind it cannot starve it.
- A slot counts for 30 s only. Memory cannot be waived so, and its holder goes back to the queue. That is cheap here, as it
  is only a new epoch from the last saved version.

## Width

A run had a worker for every 100,000 rows, so 5 million claims took a whole fleet of 55. Now the worker group grows with the root of
the rows. calibrate on 5 million claims, alone on one-core machines, three runs of which the first is cold:

| workers | 7 | 14 (its width now) | 28 | 56 (through the grid) |
| --- | --- | --- | --- | --- |
| seconds | 2.5, 2.5, 2.2 | 3.4, 2.8, 2.5 | 5.3, 3.9, 4.1 | 3.2, 3.4, 2.3 |

So it could be narrower still, and under load it now is: [a-crowded-fleet.md](a-crowded-fleet.md), which also mends most of
what follows.

## What 58 machines showed

The figures are in [another entry](earlier-fleet-figures.md#120-analysts). Rehearsals on one busy host gave right
answers and no usable times: small runs took 2 to 8 times their time alone at the median, with the host's load.

- **Shards kept moving.** Other runs made workers look slow, and coordinators moved shards 92 times in the first loop: 5 to 9 epochs
  for each run over all the data. Now a coordinator moves none while its worker has another run. In the second loop there were no
  moves, and we expected the small runs' tail to shrink. It did not (5.3 times, then 5.7), nor did throughput rise; but that
  loop was cold, on fewer machines, with more deaths. The price: a slow machine is not evened out in a busy cluster.
- **A machine that came back from a power cut cost one run up to 22 epochs.** Every other worker still had an idle link to the
  old process, and each epoch ended at the first of these that was used. A member now has a number for its life, and a
  worker that sees a new one in a worker group hangs up. This came after the fleet was given back: it is not measured.
- **The slow small runs** were neither queued nor hit by a death. Our guess is the threads that move the large runs' bytes,
  which no share governs: on one worker they had used 48 of the process's 177 processor seconds, and the tunnel is on the
  same core. It was not profiled.

## The catalog

Every worker read every record twice in each pass of its reconciler, and the list of members for each run that it first heard of. Now the
pause between passes grows with what the last one read, and a small entry says whether the members have changed. An index
of live runs was the other way; it is a second key that must agree with the record through every crash. We can do without,
as the scheduler notices a silent run within 3 s.

`bench/catalog-load --workers 100 --finished 2000 --seconds 20`, with 120 live runs, one etcd member, a busy host, once each:

| | etcd sends | its processors | writes a second |
| --- | --- | --- | --- |
| before | 35.5 MB/s | 2.30 | 294 |
| after | 2.0 MB/s | 0.59 | 297 |

With 1,000 workers and 3,000 finished runs it was 0.9 MB/s, 0.63 and 297. The writes are the coordinators' heartbeats. Checkpoints add at most 200 a second, as each coordinator saves less often when the scheduler
says that many runs are going. The price: with 1,000 workers and 5,000 records, a pass comes only every 3 to 6 s (by
arithmetic), and a worker that is no witness of a deleted run may keep its files for an hour.
