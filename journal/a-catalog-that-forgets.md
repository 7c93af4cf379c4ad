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

## Tombstones stay

A deleted run's record stays for ever, in the catalog and with its witnesses. We looked for a safe way to drop it, and
built none. A disk of any age may come back with the live record, and to its worker a catalog without the run looks just
like one that has forgotten it, so the run would return. A horizon, "whatever was submitted before this day and is not
here was deleted", would settle that. But then a wrong clock and an old catalog together delete a live run's output. A
tombstone is smaller than the record of a finished run, so deleting never makes the catalog larger.
