# Loop End in the client

## The problem

An analyst's optimiser is in SciPy, and not in SQL. Each of its evaluations took a submission or an amendment, and so a new epoch. No user's code may run on a worker.
So the state must leave the loop and come back, and a run's output must still be a function of what it was given, through any failure.

## The options

None but the last was built, so only that has numbers.

| | for | against |
| --- | --- | --- |
| An amendment for each iteration, between a pause and a resume | It exists. | An epoch for each turn. Of two amendments the later counts, and here the first must. Each is an order, and a quick series of orders makes every `pause` or `cancel` out of date. |
| The answer goes to the coordinator, which records it under its fence | One hop less | A run that is paused, queued or between coordinators has no one to ask. Rights and the sandbox for rows are in the front end. |
| The client is asked before the version is saved, and the answer rides on that commit | One confirmed write for each turn, and not two | The client would act on rows that a failure can take back. |
| The answers are entries among the amendments | Forks and backups need no code. | `amend` reads the whole list and then needs it unchanged, so a quick loop would starve it. |
| **Any worker adds the answer to a list of its own in the record, and tells the coordinator** | One path in every phase. Chosen. | A turn has two confirmed writes. |

To the compiler such a table has no `next`, and the listed steps are plain sinks. Hidden sinks would have needed a second way to read rows, and an optimiser's history is worth having.

## Why it is safe

- An answer is added by a compare-and-swap, and only if the record's newest saved version has none, and has the digest that the answer names. So each iteration has one at most, whichever workers are asked.
- That digest is of the run's uid and its history. A replay keeps it, and a twin or a fork has another.
- The rows are an irreplaceable file before the record names them. They expire with `retain`, as a refresh does.
- Loop End opens the next version only once the write is confirmed. A first sketch used it as soon as it was read. But a catalog that restarts could then lose it and take another, and the epoch would not notice,
  as it compares only its own writes.
- A checkpoint's back edge has the table's old rows. Every epoch, replay and scratch run puts the answer in at one place, just before the `Open`, and then any amendment. So an amendment overrides an answer, as it does a `next`.
- A fork begins with a whole state, so it needs no list. One at a version without an answer is refused, as it would have no saved version to ask about.
- A run that waits gives its memory up when the scheduler asks. The write that records the answer ends that pause, so neither order of the two can lose the other.

## Speed

The aim is 50 ms for a turn of a small run. `bench/turns.py` has 100,000 claims and three workers. Here they shared two cores with the catalog and the client, on a host with a load of 60 to 130, in a build that was hardly optimized.

| turns | files | the answer | the next iteration | a turn: median | 99th percentile |
| --- | --- | --- | --- | --- | --- |
| 100 | in memory | 20.1 | 24.4 | 45.3 | 558 |
| 1,000 | in memory | 22.2 | 22.9 | 45.7 | 94 |
| 300 | in memory | 21.3 | 24.5 | 45.9 | 75 |
| 150 | in memory | 17.6 | 22.1 | 39.7 | 275 |
| 150 | on a disk | 19.5 | 24.4 | 44.6 | 239 |

The tail of a short series is about its slowest turn. The last 50 of 1,000 turns took 44.1 ms, so the list of answers slows nothing yet.
In that build a turn is processor time, and no wait: a profile of 300 turns has 17,600 ms of it, with the start. Two thirds are the nodes' I/O threads, and 3% the computing. No function has over 4%.
The floor is two rounds of durable files and two confirmed writes, one after the other. An optimized build, and one on several machines, have not been timed.

Three waits were left out from the start, and were not timed by themselves: the saver's gap of 50 ms between checkpoints, the 400 ms until a renewal of the lease would come across the answer,
and the compiling of the workflow to check rows (about 10 ms of [an amendment](amendments.md)), which only a rule set needs. Python keeps one `baton drive` open, and starts no command for a turn.

## What stands in the way

- The two confirmed writes. The second could overlap the next iteration, which would then have to be thrown away if the catalog lost the answer.
- Each answer is a file on `f + 2` machines, and stays for as long as its version. Finding an old one reads a list for every 32 newer ones.
- The simulator has no story with a client. The faults are tested on real processes, without a catalog that loses writes.

## What failed

- A field of the submission's outline was left out when empty. The sandbox's reply goes by position, so a workflow with a second, ordinary state table stopped the worker that checked it.

## NaN in an answer

Answers first went through the conversion of amendments, where a NaN is pandas' missing value. So an optimiser that diverged gave NULL weights, and `sum` then skipped every row without a word.
A NaN of Python or NumPy now stays one. pandas has one value for both: it is NULL if the column that was asked has NULLs, as it then comes from `to_pandas`, and is otherwise refused with the two ways to say which is meant.
