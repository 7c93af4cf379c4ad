# The catalog is believed only on evidence

**Problem.** [The earlier rule](a-catalog-that-forgets.md#the-rule) believed a restarted catalog once all machines but one had
been heard. That was too little, because one of them may have come back with an old disk (L11). It was also too much, because
machines that had died long ago counted for ever (H13), or counted again after a restore (H15). And it let a clock decide that a
run had been deleted (L16).

## The rule

> A change is acknowledged once two *witnesses* on different machines have fsynced it. A catalog that has started from its disks
> is believed once, of any two witnesses, both have been heard, or one that cannot have lost anything.

Three kinds of evidence go into it. Timers only decide when something is tried.

**A running process is not an old disk** (`protocol/src/quorum.rs`). A worker has *caught up* once its process has read every
record, revocation and member from a catalog that was believed. Whatever it witnessed in an earlier life was in that catalog, and
whatever it has witnessed since is in its memory. So one machine may be absent if all the others have caught up. If any of them
has only started from its disk, everyone must be heard.

**In a large fleet, the last to catch up speak for the others** (`cluster/src/catch_up.rs`). It would take long if hundreds of workers
compared every record in a recovery. So in a fleet of over 64, a worker draws a *serial* from a counter in the catalog before it catches
up. In a recovery each gives back what it has on disk, and the latest on three machines give back every record. A machine may be absent
only if the highest serial among the others is one of those.

**A witness is struck off once its records have been copied** (`protocol/src/standing.rs`, `cluster/src/retirement.rs`). Each
worker has a *standing*, which only ever rises: witness, leaving, retired, relieved or gone, and then witness in the next turn. The
standings are in the catalog and on the witnesses' disks, and any two lists are merged by taking the greater. To retire a worker:

1. It is marked as leaving, and that is acknowledged like any change. Its fsyncs no longer count.
2. The members, the revocations and every record are read from the catalog, and each is put on two witnesses that do count.
3. It is marked as retired. From then on no recovery waits for it.

A drain takes the same steps. A worker is retired when it has been silent for 30 s, provided that three other machines answer.
`baton forget` goes straight to the last step, on the operator's word. A worker that returns enrols as a new one does.

**An acknowledgement ends with a read of the catalog** (`cluster/src/attest.rs`). The change is in the catalog first, then two
witnesses fsync it, and then the standings are read. It counts only if the catalog has not restarted meanwhile, and both
witnesses still have the standing under which they enrolled.

## Why it is safe

Assume that, of the two machines that have a change, at least one keeps it, and that no operator forgets that one.

1. *Every acknowledged change is on two machines that are witnesses or are leaving.* That is so when it is acknowledged. Suppose
   that one of them is retired later. The mark of step 1 came after the acknowledgement's last read, and so after the change was
   in the catalog. Step 2 came later still, and so copied the change or a newer one.
2. *A recovery never misses the mark of step 1,* if step 3 was ever reached, because that mark was acknowledged. So a worker does
   not count again in that turn, and its retirement may turn up on any disk at any later time without harm.
3. *A recovery knows every witness.* An enrolment is a change like any other. Take the earliest that the recovery does not know
   of. It is on two machines whose enrolments it does know of. If it takes one of them for retired, then whoever said so has also
   given it the members of that time, as standings never travel without them. Otherwise it hears them, by the next point.
   A wiped worker whose name has enrolled before, on that machine and in that turn, adds no name, so one witness is enough for it.
4. *A recovery finds every acknowledged change.* It hears both machines, and one has the change. Or it hears one that has caught
   up, and that one has it. A change that is under way is not acknowledged after a restart, because of the last read. So no
   acknowledgement rests on a promise on a disk, where an old disk could take it back.
5. *A later recovery takes a greater term,* because all that were heard have fsynced the earlier one before it was used. So a record
   that an absent worker wrote in that term, and that no one acknowledged, supersedes nothing that came later.
6. *Point 4 holds in a large fleet,* where the worker that has caught up may not give back all that it has read. If its present process
   witnessed the change, that is among the records of its disk. If an earlier one did, the change was in the catalog before the serial was
   drawn. Serials are ordered by term and then by the counter, which only rises within a term. So whoever has one as high has read
   every record later than that, from a catalog that was believed, and the highest gives them all back. A worker that caught up while
   the fleet was small has no serial, and always gives back everything.
7. *A witness is heard only through its own writes to the catalog.* For a while its caller could make those for it. That was safe by points 4 to 6,
   but let [a copy of the cluster](copies-of-a-cluster.md) call the original's witnesses.

## What cannot be had

**A power cut with one machine dead must wait.** A catalog and a worker that were restored from one backup look, to the last
bit, like those of a fleet that lost power at the moment of the backup. Only the absent machine can tell the two apart.

**Retiring a machine costs the fleet one of its pairs.** If a recovery may do without a machine, then that machine and one other
cannot be allowed to acknowledge anything before a second witness knows of its return. That is why no one is retired unless three
witnesses remain: the one that returns still finds two after a further failure. So a fleet of three retires no one, and a machine
that it has lost should be replaced or forgotten.

**A new name cannot join the lone survivor of two by itself.** Only the survivor's disk would have it. If that disk and the catalog
went back, and the dead machine returned, the recovery would not know whom to wait for. So the dead one must
[return or be forgotten](bugs/N-catalog-a-newcomer-known-to-one-disk.md) first.

**A disk that takes no write cannot vouch for a new name.** Its worker is heard in a recovery, as it still has what it acknowledged. But
it loses a new name with its process, and so for a newcomer it is the dead machine of the last paragraph. A worker that cannot even read
its disk when it starts has nothing to tell.

**Old files must wait for a member that an old or empty catalog has not heard.** It may have [a record that names them](#files-wait-for-every-member).
Their holders name it in the list of workers, until it returns or is forgotten. They also wait for one that was heard and then lost before it
checked in. That has not been shown to be necessary, and is [an open bug](bugs/N-catalog-a-lost-machine-keeps-old-files.md).

**One machine cannot know whether others have joined it.** So [it takes two](two-machines-found-a-cluster.md).

## When the assumption has failed

A forgotten witness may return with an order that the catalog had lost. Its record is superseded, but the order is then carried
out on the newer record, unless the run has had another order in a later term (`protocol/src/late_records.rs`). Versions that
clients have seen [come back too](bugs/N-catalog-saved-versions-lost-after-a-backup.md), as the witnesses note which those are.

## Files wait for every member

> A worker neither removes nor hands over a file that it had before the present term, until every member that is neither relieved nor gone has *checked in*.

A worker checks in (`cluster/src/check_in.rs`) by listing in the catalog the members and standings that it knows of, having the catalog take its
late records, and then leaving a note. It takes the note back when it is heard in a recovery. Suppose that a holder finds every note.

1. *The witnesses of the file's version are among the members.* The holder's disk had the members' names before it took a file. Whoever enrolled later
   is on two machines that enrolled earlier, of which one keeps it, and lists it before it checks in, or gives the catalog a standing.
2. *The catalog has their records.* A note goes back in time with the catalog. If it is from this term, its worker's late records were taken first.
   If it is older, the catalog knew that witness in its present turn, so each recovery since has done without it only soundly, or on an operator's word.
   A note replaces a blank one by its revision, so that of a frozen worker cannot land in a catalog which has gone back meanwhile.
   A worker with an empty disk leaves its note just before it is listed. If a backup has the note alone, whoever lists that name again removes it first.
   Retirement alone is no substitute for a note, as it copies only what the catalog has. But a worker whose note was read before that copy, in the same term,
   is *relieved*, and needs none again in that turn. Two witnesses have its records, and whoever knows of that standing knows of them.
3. *The holder goes by those records.* It reads the run's record, and those under its recovered ids, after the notes. It copies what the latter
   name before it removes anything, and between two rounds of repair, so that no earlier record can still condemn a copy. A file's name holds its digest, so it does not matter whose the file was.

The holder notes nothing on disk, as all files are old to its next process. Files that it takes later are either of the present history, or copies whose
originals are held, or come from a drain.

A worker that drains gives up its originals, so it hands over point 3 with them (`cluster/src/handovers.rs`). It has seen every note by then. It asks each
receiver about the files, and the receiver keeps those until it has read the run's record again. Last, it reads the term. If that is still its own, the
files are old to the receivers in any later one.

## Tombstones stay

Tombstones used to go behind a horizon, after 30 to 45 days. A run that was older, and that the catalog lacked, counted as deleted.
But then a disk with a live record and a catalog without it look the same whether the run was deleted or lost, and any rule must
either erase a live run or bring back a deleted one. The horizon did both. It is gone, and a tombstone stays for good.

## What it costs

- After a power cut, a machine that was up before it and does not come back must be forgotten by an operator. So must one that
  died in the 30 s before.
- Every worker reads every record once when it starts. In a large fleet it [first waits for a while](bugs/N-catalog-a-large-fleet-waits-for-a-dead-machine.md).
- A retired machine that returns to find only one of three or more witnesses up does not count until a second is back.
- One more read of the catalog for each acknowledged change, and one a second for each worker, or 50 a second for a large fleet.
  A commit does not wait for it, but its readers do. We have not timed that.
- Each deleted run keeps its record and its watermark in the catalog, and its record on the witnesses' disks. Workers read them
  whenever they list the runs, as they do those of finished runs. The spare copies of a submission that was never accepted stay too.
- In a fleet of two, a replacement with a new name waits for `baton forget`.
- The witnesses' files and the messages between workers have changed.

## How it is tested

These stories are in `crates/sim/tests/stories.rs`. We ran ten seeds of each with the code from before this rule too.

| story | what it does | failed before |
| --- | --- | --- |
| `old_witness` | an old disk and an old catalog, against a pause, a cancel, a delete and a revocation | 10 of 10 |
| `shifting_witnesses` | the same at random, while machines retire and return | none |
| `long_dead` | machines die, are forgotten or are drained, and then the catalog restarts or is restored | 8 of 10 |
| `full_witness` | two machines are replaced, and the third disk is full | 10 of 10 |
| `leaping_clock` | months pass while a run's witnesses are away | 10 of 10 |
| `old_records` | an old disk or an old catalog, months after a delete | 6 of 10 |

The story `large_fleet` is for point 6, and `impaired_witness` and `unjoined_witness` for point 7. The story `forgotten_witness` has the late order. Three older stories ended with a power cut after which one machine stayed dead
(`late_witnesses`, `lone_reader` and `lone_submission`), and so did `test_a_saved_version_outlives_any_one_machine` and
`test_a_revocation_outlives_the_catalog_and_the_worker_that_took_it`. An operator now forgets that machine in them, so their recoveries hear
just the machines that they heard before, and all their checks are the same.
