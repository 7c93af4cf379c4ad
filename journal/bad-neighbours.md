# One run must not hurt the others

Several runs share each worker's threads and memory. This entry explains how a worker keeps a run with an enormous join
or aggregate from starving or killing the others. [containing-a-run.md](containing-a-run.md) later extended that to
single expressions, and [quotas.md](quotas.md) to time and disk.

**Problem.** A compute thread ran a step to its end, and a step is at least one batch. In a join that multiplies rows, one
batch can take days, could not be cancelled, and piles up its output until the process is killed. Its run then recovers on
the next worker, and kills that. And threads were shared between runs, so an analyst with 100 runs had 100 shares.

## The thread

1. **Shorter steps.** They do not help inside one batch.
2. **Operators that can be suspended.** Every operator would become a state machine, for the sake of bad workflows.
3. **Run the other job on the same stack.** A good job can then be buried under a bad one.
4. **Let the job's thread sleep, and wake another.** The pool counts jobs that run, not threads.

Only 4 was built. A lane asks every 250 µs, between two operators, and the same call stops it when its epoch is over.

## Who goes first

Time used is forgotten with a time constant of 4 s, and whoever has the least goes first. So a small run overtakes long
ones, and those that stay get equal shares. Two wrong turns, both found on paper:

- *By the time on this worker.* 5 million claims on 50 workers use less of each than 200,000 claims on two. The large runs
  would have overtaken the small.
- *By the time on all workers.* An endless run on two workers would get 96% of them against a run on 50, which goes at the
  pace of its slowest worker.

So the time on all workers only says who is a light user, and the others are compared by their time here.

## Memory

Operators say what they hold. When a worker is nearly full, the run that holds the most is paused, with the step's name. It
is not failed: whether it fits depends on the workers, and a failure must not.

Peak resident memory of the fuller worker, for the workflows of `tests/test_analysts.py`, once each:

| how it is decided | budget | one huge batch | sink | groups |
| --- | --- | --- | --- | --- |
| by the operators' own count | 1,024 MiB | 1,296 | not run | not run |
| rows to be sent count twice | 1,024 MiB | 744 | 867 | 1,406 |
| a key counts 64 bytes, not 32; and the process must really be nearly full | 3,072 MiB | 2,215 | 1,890 | 3,886 |
| the process's size is looked at from half the limit on | 3,072 MiB | 1,885 | 1,764 | 2,728 |

A machine with that budget has 4,096 MiB. A table of sparse integer keys takes up to 96 bytes a key, and doubles in one go,
so no count is right; the process's size is, but cannot say whose fault it is. Hence both. bursts, clearinghouse, rings and
upcoding on 40 million claims and two workers are not paused, with 3 GiB or with 700 MiB.

**What we got wrong.** The first four exploding workflows all passed, and all by the same check: each was stopped in its
join, and the counts of sorts and groups were never reached.

**Not covered.** One expression that makes gigabytes from one batch; the disk that an endless run's output takes.
