# Bringing back an etcd member whose disk cannot be trusted

The catalog, which holds each run's record, is an etcd cluster. Baton starts each etcd member through a launcher of its
own. This entry explains why: a member that comes back with an old, empty or damaged disk must catch up before it votes.

Figures are from one 32-core machine that was busy with other work (load average 50 to 210), with etcd 3.4.23.

## The problem

Raft assumes that a disk remembers. Let A and B acknowledge a write while C is down. If B comes back with yesterday's
disk, B and C are a majority, and the write is gone. B cannot know. This is not a theory: with the launcher changed
to start etcd from whatever disk it finds, `an_old_disk_and_a_laggard_do_not_outvote_the_only_copy_of_a_write` fails
with "a read went back in time".

## With a quorum: never trust the disk

Every member that returns removes itself, comes back empty as a learner with a new id, and is promoted when it has
caught up, even if its disk is fine. The catalog is small, so this takes under a second, and there is one path to get
right. The old data is set aside only after the others have committed the change, when they have all that it had.

## Without a quorum

| option | verdict |
| --- | --- |
| start everybody | the race above |
| `--force-new-cluster` on the newest disk, always | if a member is absent, our own protocol has to prevent two clusters, and that is writing consensus |
| **start only a bare majority, newest logs first** | any leader needs the newest log's vote, so Raft itself does the rest |

So the launchers tell each other where their logs end, which they read from etcd's files, as etcd does not answer
without a quorum. Forcing is kept for when every member is present and exactly one has data. If too few disks are left
for a majority, the worse ones are set aside until that is so.

If a member is absent there is a real trade-off: waiting for it is safe, but it may be dead for good. We wait 10 s. With
no wait, the test above fails. Beyond the wait, it is the workers' own records that protect a saved version.

Two traps, each confirmed by taking the remedy out again:

- **`--force-new-cluster` loses acknowledged writes.** It drops the entries beyond the commit mark on disk, and that
  mark lags. The launcher first appends a record that commits the whole log. Without it,
  `empty_members_found_no_second_cluster_but_wait_for_the_last_disk` read an older value than had been acknowledged.
- **etcd serves a damaged database.** Its log has checksums and its database has none. Our records carry their own, and
  the launcher walks the file before it trusts it. At first no test failed when that check was taken out, presumably as
  the load soon overwrote the damaged values. `a_damaged_value_is_not_served_even_if_its_log_is_the_best` does fail.

## Why the launcher reads etcd's private files

`launcher/disk` parses etcd's log and database, and appends one record to the log. etcd does not promise to keep those
formats, so we looked for a way to do each of the three jobs with its API or with `etcdctl`, the only tool that Debian
ships with it.

| job | what etcd 3.4.23 offers | why that does not do |
| --- | --- | --- |
| Tell where a log ends, with no quorum | `etcdctl endpoint status` | A member that starts without a quorum answers no client: the command timed out. And to start every member is the very race that the comparison prevents. |
| Find a damaged value | `etcdctl snapshot status member/snap/db` | We changed four bytes of a value in the file. The command printed a hash and succeeded, as the file holds no hash to compare with. |
| Keep the end of the log in a rebuild | `--force-new-cluster`, or `etcdctl snapshot restore` | The first drops what lies beyond the commit mark (see above). The second reads only the database, which is further behind. |

Two indirect ways were considered and not built. The launcher could start a second etcd on a copy of the disk, read the
log's end from its start-up messages, and read every value through its API. That relies on the wording of messages, which
is promised no more than the formats are. It also adds a start of etcd to every look at a disk, and leaves the third job
undone. Or the launcher could do without all three, and leave a cluster that has lost its quorum to an operator. That
gives up the promise that a power cut with one bad disk mends itself and loses no acknowledged write.

So the code stays, and **the launcher refuses every release of etcd that the tests do not run**, which today is all but
3.4.23. It had accepted any. It asks at its own start, where a wrong release is an error. It asks again before each step,
as the package may have been upgraded under it, and then logs the error and waits with its disk untouched. Asking took
16 ms (`time etcd --version`). The price is that a system with another release, such as Debian 13, needs 3.4.23 installed by
hand, until someone runs the catalog's tests with that release and adds it to `TESTED_RELEASES`.

## Parent, or exec?

The listed process id must be the member, so that SIGSTOP pauses it. Replacing the launcher with etcd gives that for
nothing, but then nobody restarts an etcd that a full disk has killed, or that learns it has been removed. So the
launcher stays, and a forked process passes its pauses on within 5 ms, for 0.3% of a core.

## What it costs

Six writers race on four keys, while random sets of members are killed or paused for up to 3 s, and one of the killed
gets an old, empty or damaged disk. Every read and answer is checked. Odd seeds have five members, and even ones three.

```
BATON_SEED=1 BATON_FAULTS=60 cargo test --release -p baton-catalog no_write_is_lost -- --nocapture
```

Seeds 1, 2 and 4, and with 40 faults and `BATON_PARTITIONS=1` (see `tests/catalog/partition.rs`) seeds 5, 6 and 8: 300
faults, of which 50 were a restart during a partition, and 131,157 acknowledged writes. None was lost. Times over a
second are rounded to whole ones.

| fault | count | longest gap in the writes, outage included: median, worst | from the return until all vote: median, worst |
| --- | --- | --- | --- |
| a minority killed | 59 | 0.26 s, 1 s | 1 s, 4 s |
| a majority killed | 67 | 3 s, 6 s | 3 s, 7 s |
| all killed | 55 | 3 s, 6 s | 3 s, 13 s |
| a minority paused | 28 | 0.05 s, 2 s | 0.14 s, 1 s |

In the first version the last column's medians for kills were 6.5, 8 and 9 s. It looked like one timeout, and was two:

- A change of members sometimes got no answer, and the launcher sat out 5 s. Raft drops one without a word while another
  is pending or the leader is changing. The launcher now tries again after 0.5 s, doubling.
- A learner that was sent a snapshot often logged "failed to publish" after 7 s, and served nothing until then. The
  likely cause is that its own announcement came inside the snapshot. No short test showed it, as snapshots begin after
  5,000 writes. The launcher now restarts it once. Nine returns took 0.3 to 7.4 s before, three of them over 7 s, and 0.2
  to 0.9 s after.

## A wrong guess

The first version would rebuild only from a member whose etcd stayed up. Giving every disk a random fate
(`one_cluster_returns_whatever_has_happened_to_every_disk`, seeds 0 and 2, 20 faults) left the cluster down for good:
the newest log was from a member's former life, so its peers kept telling it to exit. Being removed says nothing
against a disk, and is now told apart from a crash.
After that, seeds 0 to 4 came back from all 100 faults, in 33 s at worst, and the 300 faults above were repeated with no
write lost.

## Still slow

Once, a power cut just after a promotion, with another disk wiped, took 19 s to mend. Probably neither survivor had the
promotion marked as committed on disk, so it took a rebuild. Thinking that through showed a hole: the launcher counted a
disk from just before it asked for the promotion, so a mere learner's could have been chosen to rebuild from. A disk now
counts once its own log holds the promotion. All the random faults were run again after this, and passed.

## etcd 3.6

3.4 is past its end of life. The launcher reads the log and the database of 3.6.17 unchanged, and the client now takes an error's
text from `message`, which both releases send. Then 50 of the 51 catalog tests passed, and the last needed 3.6's own `etcdutl`.

I expected the list of accepted releases to be the whole change. But etcd supports no upgrade that skips 3.5, so I tried what an operator would:

| on three members | without a guard |
| --- | --- |
| Stop all, and start 3.6 on the data of 3.4 | It worked, after errors about the storage version. |
| The same, back to 3.4 | It answered, as cluster version 3.0. |
| One member at a time | The first joined as a learner, the other two lost their quorum, and after 16 s **it was founding an empty cluster, as no member had data**. |

Two existing mechanisms now cover this. A launcher with another release counts as absent, like one with other members. The disk of
another release is imported, like that of another cluster. CI runs two fleets on 3.6 and all else on 3.4, as both would double the catalog's tests.
