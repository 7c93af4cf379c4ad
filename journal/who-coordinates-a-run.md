# Who coordinates a run, and who notices a failure

Each run has a coordinator: one of its workers, which picks the others, starts each iteration and commits checkpoints.
The cluster as a whole has no leader. This entry explains how a worker becomes a run's coordinator and how it is
replaced. The run's record is its entry in the catalog (etcd), and the fence is a token in that record which every write
of the current coordinator must match.

**Problem.** Someone must pick a run's workers, notice a death and start the next epoch; and that someone can die, freeze
or be cut off too. etcd's shortest lease is 2 s, which is the whole of our budget for recovery.

**Options.** Weighed, not built.

1. etcd leases for liveness, and watches. A killed process would be noticed after 2 s, where TCP says so at once. And a
   worker that reaches etcd but not its peers would count as alive.
2. One elected coordinator for the cluster. It would have a view of everything, which admission wants. But it is a second
   kind of leader with its own takeover, and one that is cut off from the workers but not from etcd stalls every run.
3. No leader for the cluster. Any worker may claim a run by a compare-and-swap of its record, and then does everything for that run.

**Chosen: 3.** There is one mechanism, and safety does not rest on any of its timing: the fence in the record decides.

- A broken link says that a process is dead at once. Silence takes about 1.5 s.
- A coordinator writes its record at least every 0.4 s. It is replaced if it is dead or says that it is not coordinating; if it is
  silent and its record stands still for 1.2 s; or if it answers but its record stands still for 5 s, which means that it
  has lost the catalog. Since a coordinator that works keeps its record moving, two sides of a partition cannot take a run from
  each other in turn.
- A worker claims only if it can reach a second machine. Otherwise it writes the reason for the pause, and leaves the run
  without a coordinator for anyone to try.
- Two workers that cannot reach each other, while the coordinator reaches both, would end every epoch. The worker group looks for
  such partial partitions, and one side is left out until they mend ([why](independent-check.md#what-was-mended)). For a link that only
  fails now and then, each end gets a strike, and with two strikes is left out for 30 s.
- A pause or a cancel just takes the fence out of the record. From that write on nothing can be saved, without asking
  the coordinator.

**Measured**, by the fault tests on one busy machine: the next saved version came 0.1 to 0.2 s after a kill, 1.6 to 3 s
after a freeze, and 6.8 s after the coordinator was cut off from the catalog in one direction.

**What we got wrong.** Without a quorum, `status` first answered from what the asked worker and the run's witnesses had
last seen, marked as unconfirmed. The independent check saw `saved_version` go from 300 back to 104. A mark does not
make a stale answer harmless.
