# When to stop believing the catalog

**Problem.** If most of etcd's disks are lost or old, it answers in good faith that a saved version or a whole run does
not exist. Each run's three witnesses keep its record, and can bring the catalog forward. But asking them before every
answer would add a round of calls to every read. So a worker must know when to ask.

| it asks | what broke that, and how we knew |
| --- | --- |
| after a call to the catalog has failed | All disks empty, and the workers restart too. The list of members was gone as well, so a worker knew no witness, and told followers that there was no such run. `test_the_whole_catalog_goes_back_in_time` |
| also for 8 s after its own restart, and refuses meanwhile if the witnesses are not back (`cluster/amnesia.rs`) | The catalog was wiped and founded anew in 0.4 s. One request rode that out, no call failed, and a client was told version 22 after 46. The same test, in one of its runs |
| **also when the catalog's era changes, or it is found behind** | Nothing so far |

The era changes with etcd's Raft term, or when its revision falls; the embedded catalog draws a number at each start. An
ordinary election thus costs one needless round of questions for each run. The simulator had missed the second bug,
because its outages were all long enough to be noticed. Now some take no time at all.

The 8 s are a trade: after a power cut that also empties the catalog, no one knows whom to wait for. A worker that
returns later still brings its runs back, but a client may have been told meanwhile that they do not exist.

**Without a quorum**, `status` answers only if every member does, and has read the catalog since it started. Letting one
machine be dead was wrong: it may have been the only one to show a client the newest version.

## An order that arrives late

A client gives up on a frozen node, pauses the run through another, and resumes it. The frozen node wakes, and pauses the
run for good. A late resume would likewise save versions after a pause had returned, and a late delete could hit the next
run of that name. Pinging the node first only narrows the gap, and a deadline in the request would rest on clocks. So the
record counts orders, and a request quotes the count. That costs one more read for each pause, resume, cancel or delete.

A submission quotes the count too, or a late copy would start a deleted run again. It needs no read first: it quotes 0,
which is right for a new id, and a refusal names the count to quote instead. A random key in the request, kept in the
tombstone, would have missed a copy that sleeps through two runs of that id, or whose twin had found the run already there.

## When a tombstone may go

At first they stayed for ever, and every patrol reads them all. A disk of any age may come back with the live record, and
to its worker a catalog without the run looks just like one that has forgotten it. Only the last of these was built:

| option | what is wrong with it |
| --- | --- |
| drop tombstones after 30 days | a machine that is back from five weeks of repair brings back every run that it witnessed |
| keep ranges of deleted serial numbers | a catalog that goes back hands a number out twice; a series for each process grows with restarts, and needs witnesses of its own |
| a horizon: "what was submitted over 30 days ago, and is not here, was deleted" | an empty or old catalog says that of live runs, before their witnesses have brought them back |
| **a horizon that moves only to a moment which this catalog noted two turns ago** (`protocol/src/horizon.rs`) | a tombstone stays for 30 to 45 days, and not for 30 |

The horizon is in the catalog, and no one brings it forward. An empty catalog has none for 30 days. An old one, or a clock
that is years ahead, gets one turn at once, and that reaches only runs that the catalog had had for 15 days. A run's
generation now counts from the day of its submission, so its files tell their age without any record. It is the day and
not the millisecond, so that two copies of one submission put their spare files under the same name.

The simulator's new story (`long_after.rs`) failed 3 of its first 900 seeds: a power cut undid the removal of a record
or a file, and the catalog was wiped in the same cut. Removals had never needed an fsync before. Now these get one, and
the story waits until a power cut could not bring a trace back, where it had waited only until none was to be seen.
That failed 3 of 1,500: files that were removed just after the record had been forgotten missed the fsync.
Then 1 of 4,000: an old disk had a damaged record, which nothing removed.
Then seed 282: a witness that was down during a delete kept the live record on its disk for good. Now it writes the
tombstone when it next reads the records.

With the story and the catalog's loss forced in every seed, seed 134 then lost a cancelled run. Both workers' disks had rotted,
and a record's files were read back only at a start. They are now scrubbed, as checkpoints are.

**Open.** Forced so, 1 of 2,400 seeds still fails (2282). As we read its log, a disk from before the horizon comes back with the
live record of a deleted run, and the catalog is lost before that worker has heard of the horizon. The run is then listed
again, paused and without rows, and has to be deleted once more.

**Also open.** Of 5,000 new seeds, 503341 fails. The catalog goes back a millisecond after it has accepted a run, and a second
copy of the same submission, already under way, is accepted in its place. Nothing had been saved, but the run has another `uid`,
so a client that follows it stops with an error and has to be started again.

## Two losses, any time apart

Copies were made only by those who had one. So when all three keepers of a finished run lost their disks, nothing made
the spare submission or the witnesses' records again until someone read the run, and a later loss of the catalog ended it
for good. An independent check found that. The simulator had not, as no seed loses both workers' disks and the catalog.
Now a run's first two keepers that answer take the spare from the catalog (`cluster/spares.rs`), and the simulator
wants it on two machines at the end of every seed.
