# Why the promises hold

This is the argument for each of [the guarantees](../docs/guarantees.md), with its tests.

Each promise is checked in two independent ways, both part of `scripts/test`:

- **The simulator** (`crates/sim`) runs the real worker on simulated machines, with faults drawn from a seed.
  `cargo run --release --example simulate -- SEED --log` replays one. Its checkers are in `crates/sim/src/checks`.
- **The fault tests** (`tests/faults`) run real processes and etcd under load, record what clients send and get back,
  and check that record. Their checker, `promises.py`, was written from the documents and not from the engine.
  The same load and checker have been run on 16 machines, through 103 faults, and on 12 machines with 64 workers. That
  last check found a pause that was reported too late ([the results, and what was mended](independent-check.md)).

`crates/sim/planted/run` plants ten bugs in turn, to show that the checks can fail
([the results](simulator.md)).

## 1. One version for each row

*Every output row is tagged with exactly one version of the loop state, and every operator applied that version to it.*

**Why.** Rows travel between the `Open` and the `Close` of their version, on a channel that keeps order and cannot have
a gap. An operator gets rows only from the task of their version, together with that version's state; no other state is
in its reach. Each `Open` carries the state's digest, and a receiver that has another ends the epoch.

**Tests.** `test_b_iterations_37_38_and_39_overlap_and_no_record_meets_two_versions`; the simulator's `one_version.rs`.

## 2. The same output after any failure

*After any crash, pause, restart or partition, the output is identical to that of a run without failures.*

**Why.** The output is a function of the workflow and its input: sums are exact, ties are broken, and whatever could
differ between two runs is refused. A failure ends the epoch. The next goes on from the last saved version, whose
checkpoint has the states that were on the back edge and the carried tables. An old epoch is not heard, as its messages
have another fence, and cannot commit, as the record has another fence.

A change of plan is a new epoch too. A checkpoint holds nothing of a plan, and every plan gives the same rows.

If no copy of something saved is in reach, the run is computed again from version 1. The result replaces what was lost
only if the digest of all its rows equals the one in the record. Meanwhile a reader is told to wait, and never gets a gap.
If that cannot be done, for example because a stream's old batches have been removed, the run pauses and says so. It
goes on when a copy or the batch is back, or after `baton resume` if an input that had changed has been put right. A run that
has ended stays as it is, and its readers are told the same. Missing copies never fail a run,
because no worker can tell a disk that is lost from one that is late. Only `baton cancel` or `baton delete` gives it up.

**Assumes** that the inputs stay as they were. [Inputs](#inputs) says what happens if they do not.

**Tests.** `test_processes.py`, `test_partitions.py`, `test_disks.py`, `test_replicas.py`, `test_fence.py`, `test_congestion.py`,
`test_cache.py`, `test_sink_ranges.py`, `tests/test_one_answer.py`,
`test_c_a_kill_with_200_markers_in_flight_saves_each_version_once`; the simulator's `same_output.rs`.

## 3. Saved means on two machines

*A version is saved only once a checkpoint that contains it is on disk on two machines. Only then are its rows released.*

**Why.** Each file goes to three machines, and counts when two with different labels have answered that they have
fsynced it. Before each commit two machines answer again for every file that the checkpoint needs, also those of earlier
versions. Only then does the coordinator write the record, and clients are given only what a record names. Bytes whose fsync
has failed never count, and after any error a disk must read a file again before it vouches for it. A write that was given up
for a stalled disk is no copy, and a silent disk is never taken to lack one. A worker answers only
to its own name and its own cluster, whoever had its address before. Every holder of a
file keeps checking it, and copies it to replicas that lack it.

**Assumes** that fsync is honest, and that workers with different `--machine` labels are on different machines. `baton
up` and `baton run` give labels to processes of one host, and say so.

**Tests.** `test_saving.py`, `test_evidence.py`; the simulator's `durable.rs`, which looks at the disks at the moment of each commit.

## 4. Only saved versions, in increasing order

*A client that reads loop state sees only saved versions, in increasing order, whichever node it asks.*

**Why.** Every read begins with a linearizable read of the run's record, whose saved version never decreases. A node
without a quorum gives no state. An etcd member that comes back does not trust its disk: it joins as a learner, and
votes only when it has caught up. The catalog may go back in time all the same, so a version, a pause, a resume, an `epoch` or the end of
a run is shown only once it is [confirmed](#a-catalog-that-loses-writes). A worker that cannot have it confirmed shows what was confirmed
before, which is never less than any client has seen. So a run can say why it has paused, and the last machine can still give its rows.

**Tests.** Every fault test has readers that hop between nodes; see also `test_disks.py`; the simulator's `in_order.rs`,
and its story `lone_reader`.

## 5. A pause, never a guess

*With fewer than two machines, or no catalog quorum, a run pauses and says why. It goes on by itself when they return.*

With spare machines, a sudden loss can leave [too few](#a-catalog-that-loses-writes) although two are up.

**Why.** Without two machines no file becomes durable, and without a quorum no record can be written, so nothing is
saved. Iterations may run ahead, by 256 versions at most, and no one sees them. Every worker keeps looking for runs that
have no working coordinator. A run that does not fit in memory beside others is queued, and one that does not fit alone spills to
disk. If what cannot be spilled outgrows a worker, the run first goes on without the optimizations that take memory, then
with its joins and filters where they were written, then without any of the optimizer's rules, then with its tables
sharded, not copied to every worker, and last, if it has texts or lists, with a few rows at a time. `baton explain` says so. If none helps,
the run pauses with `too little room`. So it does if
its rows fill both the memory and the disk, of which spilling leaves an eighth (at most 1 GiB) for saving. A worker
whose disk is full is first left out, and the run pauses only if that worker is needed again, or four others fail alike.
It goes on by itself once it can have more workers or larger ones, once one of those disks has room or its worker is gone, or
once the runs that were in its way hold half as much. As that may still be too little, it first waits 5 s, and twice as long
after each attempt that saves nothing.

**Tests.** `test_one_machine_pauses_the_run_with_its_reason`, `test_without_a_quorum_nothing_is_saved_and_clients_are_told_why`;
`tests/test_analysts.py`, `tests/faults/test_pauses.py`; the simulator's `queue.rs` and `pauses.rs`, and its check that every run ends once the faults stop.

## Inputs

*A run reads the bytes that its inputs had at submission, or it stops. What one machine cannot read is no error of the run.*

**Why.** At submission every file in a folder is read, apart from columns that the workflow cannot read and from what is pruned, and a digest of each
block becomes part of the run.
A worker hands no byte to a decoder before its block has matched. So no clock, modification time or inode has a say in
what a run reads, and a machine may read a copy of its own. Prepared tables and cached columns are named by the digests of
the footers and of the columns that they were made from, so a later run finds them only if those contents are the same. Blocks of a Parquet file are left out if they belong only to columns that no
plan of the workflow can read; a change in those is not noticed, and cannot change the answer. In S3 an object's ETag and version take the place of the digests.
A [Delta table's](../docs/inputs.md#delta-and-iceberg-tables) files have neither: the promise then rests on Delta's rule that no file is written twice.

A stream's later batch is pinned in the same way, up to 16 versions before its own, or 40 if those take under 0.1 s. Its digest is in the run's record,
and on two machines' disks, before that version opens. An epoch that then finds other contents fails the run in that iteration.
Only while nothing can be saved do versions run ahead of their digests, which follow as soon as they can.
If saved versions ever have to be computed again, they too are accepted only from the same batches. So that does not wait for
most machines to compare a batch, unless every copy that is in reach gives other results, or eight tries have.
Each try takes the batches that cannot be compared from one machine's copy, which no other need have. Fixed inputs and a stream's first batch
must still be readable on two machines.

A worker that fails to read tells the coordinator, which has the other workers try the same read. The run fails only if none
of them can do it, and more than half of the fleet's machines, and at least two, find the file changed or removed.
Otherwise the run goes on without the workers that cannot read, or waits and says why. A file counts as removed if its folder
still holds something else that the run has seen there: another of its files, or its batch's `_SUCCESS`. Any other folder looks
like a missing mount, so it never counts as a removal: a run whose input folder has been emptied, removed or filled with other files
is paused until the files are back, or it is cancelled.
A call to a mount that has not returned after 10 s counts as a failed read.

One worker lists an input or a batch, and in S3 that is enough. A plain folder holds what more than half of its **reference machines** see. Those are all
machines that neither drain nor are forgotten, unless `BATON_REFERENCE_MACHINES` names a few. One that is down, sees nothing there or cannot look stays in the
total. Machines that share the storage open no file to confirm it, and those with copies of their own compare the contents.

Without a majority a stream pauses and a submission is refused, with the names of the machines that are waited for. But two machines that agree on a stream's
first batch may take the submission while the others are down or still wait for that batch. Its first iteration then waits for most machines, and fails if they see other files.

**Assumes** two things.

- Nobody finds two blocks with the same digest, which is [128 bits of BLAKE3](../docs/security.md#groups).
  An object store gives a new ETag to new contents.
- Most reference machines do not see the same wrong files.

**Tests.** `test_inputs.py`, `test_mounts.py`, `test_majorities.py`, `test_reference_machines.py`, `tests/test_pinning.py`; `crates/connectors/tests/inputs/changes.rs`; the simulator's
stories `bad_mounts` and `lagging_copies`.

## A sink's table in PostgreSQL

*Each saved version's rows arrive in one transaction, exactly once and in order.*

**Why.** The transaction also moves the run's progress row from the version that its sender read to the new one, and is
dropped if the row has moved meanwhile. No worker remembers what it has sent: the database is asked each time, also
about finished runs. The rows are read as a client reads them, so they are saved ones.

**Assumes** that the progress table and the sinks' tables are restored together, and not after the run has been deleted.
`delete` is refused while the database is not known to have every saved version, unless it is given `--force`. It goes
only by what a server that takes writes tells a session that was opened after the request came. So does every delivered version
that a status or a list shows with no reason beside it.

**Tests.** `tests/test_postgres.py`.

## The same failure every time

*Whether a run fails, and in which iteration, depends on the workflow and its input alone.*

**Why.** An error is a value, and fails a run only when it reaches a sink, the state, a carried table or `until`
([the rule in full](../docs/workflows.md#errors)). That says nothing about when or where an expression is evaluated. A run's
first plan may evaluate more than the rule needs, but never less. If anything fails in it, the run goes on from its last
saved version with a plan that carries errors as values, and only that plan can fail the run.

**Does not cover** the text of the message, if several errors reach results in one iteration.

**Tests.** `tests/test_errors.py` compares cases and random workflows that have failing rows with an interpreter of the
rule, under six kinds of plan.

## A catalog that loses writes

*If the catalog comes back old or empty, no acknowledged submission, pause, resume, cancel or delete is undone. So a
repeated `submit --id` starts no second run, and PostgreSQL gets no version twice.*

[The fault model](../docs/guarantees.md#the-fault-model) says how many faults a cluster with `f` spare machines bears.

**Why.** Workers keep whole copies of the catalog, as *mirrors*. Its changes go to them in batches, and a batch is *confirmed* once `f + 2`
machines have synced it. Answers and removals of files go only by confirmed batches. A catalog that has started from its disks is closed until
all but `f` machines have reported, and loads the newest copy. Those two sets share two machines, so one old disk hides nothing.
[The journal](the-catalogs-rule.md) has the rule in full.

A command that fails with `too few workers` may still take effect when machines return.

**After more faults than these**, the catalog may go on without confirmed writes. A worker that returns with such writes notices, and puts
back the runs, versions and orders of its copy. A run whose id was taken meanwhile returns, paused, as `ID-recovered-` and eight digits of its
`uid`. So may a run that had been deleted.

**Tests.** The model in `crates/mirror/tests`; `test_forgetful_catalog.py`, `test_the_whole_catalog_goes_back_in_time`; the simulator's
`orders.rs`, and its stories, such as `restored_backup`, `failing_catalog` and `old_witness`.

## A copy of a cluster

*No copy with a catalog of its own changes the original's catalog or disks, nor the original the copy's.*

**Why.** A catalog draws a random *tag* whenever it starts from its disks. A worker takes it only from the catalog that it was given,
never stores it, and talks only to workers with the same. etcd is never run on data that names other members than its own.

**Does not cover** a PostgreSQL database that both are given, or a worker's folder that goes from the copy back to the original.

**Tests.** `test_copies.py`, `test_evidence.py`.

## Orders

*Once `pause`, `resume`, `cancel` or `delete` has succeeded, no earlier order or submission takes effect.*

*One command takes effect at most once, and only on the run that it first found, however often its answer is lost.*

**Why.** The record counts a run's orders. The command quotes that count, so a copy that was held up in a frozen node is
refused once any other order has been carried out. It also quotes the run's `uid`, and a random number of its own. The record
keeps those numbers for the id's first order and its last 32, so a repeated request is answered without being carried out
again. If more orders than that have come in between, the command stops, and says that it cannot tell. Over plain HTTP, these
are `?orders=`, `?uid=` and `?command=`.

A command that *failed* may still take effect, until the run's next order.

A deleted run leaves a tombstone, which stays for good. So a worker's disk, or a backup of the catalog, may be of any age, and no
clock decides whether a run exists.

**Tests.** The simulator's clients give up on slow nodes, resume a run once only, and leave late copies of their
submissions; its `long_after.rs` lets months pass.

## Damaged bytes

*Random bytes on a port, or a damaged file, give an error, and never a crash or a wrong answer.*

Frames and batches have checksums, a saved file's name holds its digest, and a file of the cache ends with one. Behind those, the decoders are fuzzed too.
The catalog's records have checksums as well, and [a damaged member is replaced](damaged-catalogs.md).

**Tests.** `test_random_bytes_arrive_on_every_port`; `damage_at_any_byte_...` in `crates/net`; `crates/store/tests/damage.rs`;
`crates/catalog/tests/catalog/damage.rs`; `no_bytes_make_a_decoder_panic` in `crates/node` and `crates/protocol`.

## What none of them covers

Checksums guard against accidents. A node that lies can do harm, and so can anyone on the network of a cluster that is
not [secured](../docs/security.md).
