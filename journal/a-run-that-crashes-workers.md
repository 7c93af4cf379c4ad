# A run that crashes workers

**Problem.** Baton recovers from the death of a worker by giving its work to another. If the work was the cause, that
kills the next worker too. One odd timestamp in a sink killed five workers of five in 17 s, and a Parquet file with a
deeply nested schema killed four of five in 2 s. Nothing named the run, and its status stayed `running`. Such causes are
contained one by one where they are known. This entry is about the last defence, for those that are not.

The aim is that such a run is paused, with a reason, after at most two workers. Two things must not happen. Its
neighbours must not be paused with it, though 120 runs may be at work. And no run may be paused because machines really
fail, though on a large fleet one does so every minute.

## How a death is tied to a run

These were compared by reasoning, and only the last was built.

1. *Count the deaths of a run's workers*, as task schedulers count attempts. A run on 400 workers loses one every few
   minutes, and the fault tests kill workers under one run dozens of times. No threshold is both 2 and safe.
2. *Have a supervisor report the exit status.* That tells an abort from a power cut, but not whose job it was. It also
   needs a second process for each worker, and `baton up` has none.
3. *Have the worker leave evidence.* Every task and job of a run is marked with a 64-bit tag in a thread-local
   variable, which jobs inherit from the task that queues them. The handler of `SIGABRT`, `SIGSEGV` and `SIGILL` writes
   the tag of the faulting thread to a file. A power cut, a `kill -9`, or a signal from another process leaves nothing, so
   it is never held against a run.

The kernel's out-of-memory killer sends `SIGKILL`, which cannot be handled. So while a worker is above half its budget, a
thread writes down the tags of all threads ten times a second, with the kernel's count of such kills. The next process
believes the note if that count has risen, or if the worker was far over its budget.

## How the evidence arrives in time

The next epoch begins milliseconds after a connection breaks. A report by the restarted worker comes a second later, and
never if nothing restarts it. So the dying process has to report, and before its connections close.

- *From its other threads, while the handler waits.* The process would go on saving versions after a broken invariant or
  with damaged memory. And a small worker has one thread for its sockets, which may be the one that crashed.
- *From a forked child.* Forking a process of 100 GB is slow, and may be refused.
- *By `execv` from the handler*, which was chosen. That ends the other threads at once. The handler first clears
  close-on-exec on all descriptors, so peers see silence, and not yet a death. The new program writes the crash to the
  catalog, and dies by the same signal. The price is that a core dump shows the reporter, and not the crash.

## Who is blamed

One crash makes a run a suspect, because bad memory also causes faults. It is the culprit once it is the only run that
two crashes have in common. A signal names one run. A kill for memory names all that were on a thread, so suspects have
to be told apart.

The usual way is to give each suspect a few workers of its own. But an innocent run over 3 TB would then take hours in
place of minutes, and the crash may be far ahead. So suspects are separated in time: they keep their workers, and each
worker runs the jobs of only one suspect at a moment. Other runs are not affected.

A suspect is also put on probation: it runs on a single worker for 10 s, on another machine than that of the crash. Most
crashes come again at once, and then cost one more worker whatever the width of the run. The same holds after a resume.

A machine's failure is taken back from its [back-off](a-machine-that-keeps-failing.md) once the crash has a culprit. It is
not taken back sooner, or a machine with bad memory, which crashes in one run after another, would never be left out.

## A wrong guess

We first took it that a late report need only end the epoch that had begun meanwhile. The simulator agreed, but on real
processes both tests of memory lost three workers. The job of that second epoch could not be interrupted and went on to
kill its worker, while the probation killed a third. Now a probation waits until the workers of the last epoch have
finished the run's jobs, or have died and had 5 s to report.

A delivery to PostgreSQL has the same race, as another worker takes it over 1.3 s after a death, or after 3 s of silence. So a new sink
writer leaves the runs that a crash names alone for those 5 s. Other runs do not wait.

## Two samples in a row

A test with two busy neighbours lost a third worker once in 200 runs, as both deaths had named an innocent suspect. So we read the notes ten times a second through 64 runs under load.
Once a suspect's jobs had given way, 2 of about 1,100 notes still named it, each for a single sample. That fits its tasks, which go on answering peers while it waits.

| option | verdict |
| --- | --- |
| Name only jobs | A coordinator that fills its worker would have its neighbour paused. |
| Leave out a run that waits for its turn | A run can wait with one job and work with another, so this needs a second ledger. |
| **Name what two samples in a row have found** | In 64 more runs, none of about 800 such notes named it. |

Those counts are too small to prove the gain, which rests on the square of a small chance. The price is that work which begins in the last 0.2 s is not named, where it was 0.1 s.
A wrong guess on the way: most second notes name some neighbour, so the test seemed to pass by luck. Those are the neighbours that the first note had not named.

## What is not covered

- **The first attempt of a wide run can crash many workers at once**, since they all plan the same workflow and evaluate
  the same expressions. The run is then paused without another attempt, provided that the crashes single it out. Trying
  every run on one worker first would add to the time of every run, and would still miss a crash in iteration 40. The same
  can happen once after a probation, if the crash takes over 10 s to come on one worker.
- A kill for memory is reported only if the worker is restarted, and keeps to two workers only if that takes under 5 s and
  less than it takes the run to fill another machine.
- A run that holds most of the memory, but is not on a thread in both of the last two samples, is not named. Its neighbour may be.
- Work that is not for an accepted run is not marked: checking a submission, and a client's reads. Nor is
  work on the threads that fetch from S3, or that help to go through a long list of files.
- No test lets the real out-of-memory killer strike, as that would endanger the host. The test supplies the kernel's count.

## Tests

`pytest tests/faults/test_quarantine.py` preloads a library that makes a worker die when a given thread copies given words.
It has a run crash workers in planning, coordinating, evaluating, pinning a batch and delivering, beside an innocent run.
The simulator's story is `runaway_run`, in which the first crash also names an innocent run.

At first any copy that contained the words counted, and the test of delivery hung in 7 of 55 runs on six busy cores. Its first
worker has sent the fatal statement once before the library is armed, so the words are still in its freed memory. A log of the
copies showed a block of 4,928 bytes that had them in an unused part. Whichever task moved that block died, so the first crash
named the innocent run or none. It then rightly took two more, and two machines of five cannot confirm a stream's batch. Now
only a copy of exactly the words counts. We had suspected a takeover that beat a crash's report, and lost replicas. No log showed either.
