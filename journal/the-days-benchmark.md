# The day's benchmark

`bench/analysts` loaded a fleet with runs over synthetic claims. It read no file, its table never grew, nothing was upgraded, and it compared a warm
run with a cold time alone, which flatters. `bench/day` replaces it. These are its choices.

| question | choice | what else was considered |
| --- | --- | --- |
| What is a run's time alone, with caches as warm or as cold? | The schedule follows from the seed. Its distinct jobs run one at a time, in the day's order, on an empty fleet, and again at once if the day repeats them. A run is held against the second time if the same job had ended before it began. | One cold and one warm time for each size: a run whose columns another workflow has read is neither. Replaying all 1,000 runs: it takes an hour of a fleet. |
| Is a run still warm after a death or the upgrade? | Yes. What the caches lose then counts against Baton. | |
| What does a run over one day of claims join? | Each day has its own policies and providers, and all three tables are partitioned by day. | One book of policies. At full size a run over 5 million claims would read a billion policies, and the sizes would mean nothing. |
| Which snapshot must a run over all claims see? | The append waits until the earlier such submissions have been answered. So exactly one answer is right. | Asking `show` for the version: that takes the engine's word. |
| How are machines killed? | Each computes its timetable from the seed and one start time. On one host they are threads with the same code. | A driver with a shell on each machine: it needs credentials, and a second path for one host. |
| How is the fleet upgraded? | As the manual says: SIGTERM and a new start, once the machine before is back. An independent check accepted the change. | `--upgrade hasty`, which the first days had, drains a machine every 2 s whether or not the last is back. It is another load, so every figure names its upgrade. |
| When is the record written? | As the day goes, so `report` can read a part of one. Runs are explained afterwards, which adds no load. | At the end: one day's was lost. |
| What is a run that does not end? | Infinitely slow, after `--patience`. | Its time when the day ends: one that began late would look quick. |
| What load does the mix offer? | The workers' processor time for the runs alone, divided by what the threads could give while the analysts think and wait alone. Above 70%, the day is played again with longer thinking. | A day without thinking, to find the capacity: it would measure the scheduler against itself. |

The oracle gets plain files of just a job's days and the workflow without its filter, so it also checks pruning and snapshots. Every run of the day must have the calm run's digest.

**Where it is kind.** A day's claims join only that day's policies, and no provider is busy on more than one day, so a run over all claims has more
locality and less skew than one over `baton gen`'s tables. Analysts submit the same four texts. The upgrade is to the same binary unless another is given.

**Where it is blind.** `busy` leaves out the sandboxes' processor time. With 10 runs over all claims, their 99th percentile is the worst one.
