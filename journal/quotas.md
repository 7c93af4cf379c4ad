# Limits on a run's time and output

**Problem.** A run with a mistaken loop got only its share of the processors, but it held its memory and filled the
workers' disks until someone noticed and cancelled it. A full disk pauses everyone's runs.

The options below were compared by reasoning. Only the chosen ones were built.

**Pause, and do not fail.** A limit is an operator's guess. A run that passes it by a minute should not lose its hours of
work. A paused run keeps what it has saved, and gives the same output if it goes on.

**The count is in the run's record.** The coordinator writes the record at each checkpoint and at least every 400 ms, so
counting there needs no further write, and the next coordinator finds the count. The write that passes a limit is also
the one that gives up the fence, so nothing is saved after it. A periodic scan of the disks would have been late, and would
have had to add up three copies of files that are being replaced.

**Time is time spent running.** The time since submission is simpler, but it would count the queue and pauses against the
analyst, and would compare the clocks of two machines. Each coordinator adds what its own monotonic clock shows. A
coordinator that dies loses the time since its last write. Waiting for a stream's next batch counts, as the run holds its
workers' memory meanwhile.

**The checkpoint that passes the limit on output is saved.** Refusing it would keep the limit exactly, but its files are on
disk by then, and the work would be done again after a resume. So the limit can be passed by one checkpoint. A run whose
last checkpoint passes it simply finishes.

**An admin's resume lifts the limit that was passed, for that run.** Granting the same allowance again would keep an
endless run bounded. But a stream that is meant to run for months would need a resume every few hours, and a run whose work
before the loop takes longer than the limit would never get anywhere. The other limit stays in force.

**The limits are options of the workers**, and a run goes by those of its current coordinator. Fixing them at submission
would have left running runs out of a change. The cost is that all workers must be given the same options.

`pytest tests/test_quota.py` tests this, also with coordinators that are killed more often than the limit on time.
