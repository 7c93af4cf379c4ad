# Copies in place of work

**Problem.** [Work belongs to the run](work-belongs-to-the-run.md) left four ways in which an epoch's end cost more than its fault had destroyed: a leaver during the load, a group that grows,
a lost shard, and a replay. On the day without a store, `rings` saved nothing in 310 s, and `logistic` switched epochs every 13 s.

**The rule.** A part that any worker has is copied, and not made again. A part that would be dear to lose gets a second holder while the epoch goes on.

**Nothing was timed on one host:** it had four or five busy threads for each core, and the build was barely optimized. The figures are counts, from one run of each scene.

| the check's scene, on one host | 0.2.0, by the check | now |
| --- | --- | --- |
| G10: one file of `policies` is 8 s late after a death | no claim is asked for | 13% of the claims come meanwhile; 23% if the late file is one of claims |
| G12: SIGTERM during a load | all that the leaver has read is fetched again | 8 of its 80 row groups |
| G13: 7 workers become 16 during a load | half of the table is fetched again | 1% |
| G14: one death in 16, in the loop of `rings` | all claims are scanned | none |

Each scene needs one of the changes below, so these are their own gains.

The check's miniature day was played twice. With all its parts it gave no result: the host had eleven busy threads for each core, and the workers were not all back in time for its report.
Without the analysts and the run that fills memory, `rings` and `logistic` each took 1.1 times their time alone, through 4 deaths and 6 restarts, with the calm runs' digests. The store gave 1.19 tables, where the two alone fetch 1.41.
The times alone were taken on a busier host, so that ratio flatters.

## No ledger of splits

The earlier design had a state for each split (`Waiting`, `Reading`, `Done`), fed by a new field of `NextSplit`. It was not built, as it is not needed. A worker's cache already knows which splits it has finished, and a request for any other is refused.
So all four copies only fill caches, under names that hold all that their rows depend on. Which parts an epoch *uses* is still decided in one place, which names one worker for each split and shard. A wrong or lost copy cannot count a row twice.
What is new in the coordinator is pure: `custody.rs` turns the workers' holdings into lists of copies.

## A leaver during the load

Once a second the coordinator asks for each of the leaver's splits that has not arrived yet, on behalf of the stayer with the least.

| option | verdict |
| --- | --- |
| Give the leaver no more splits | No. All that it finishes is handed over, so its reading is not wasted, and the others' shares stay even. |
| Switch as soon as its splits are copied | No. That ends every worker's open reads, and brings the next leaver at once. It stays as long as before, and mostly the load ends first. |
| Copy to a standby's newcomers | It would spare a second copy if the load ends first, which is 0.6 s of the leaver's core for 25 million claims. But a leaving coordinator can have no standby, and its successor would not find the newcomers. |
| **Copy to the stayers, within the epoch** | Chosen: `target/second_copies.rs`. |

A run that has saved nothing now takes all the workers that it can get in each epoch. It had shrunk from 400 to 312, as a recovery leaves newcomers to a standby, and a load has none.

A shuffle's rows cannot be handed over before it ends. Its small waves now begin in the first epoch too, if one of the run's machines has lately failed. On the day the first 21 s of `rings` had no waves, and were lost whole. This was not measured.

## Rows that change hands

The earlier design left uneven shares to a standby. But a holder keeps at most twice its share, so from 7 workers to 16 an eighth would still be fetched again, and the standby reads from the source too.
Now the shares are dealt as before, and a split that goes to another than its holder is copied before the work opens. Its taker has it in its list all the same, and reads it if the copy has failed. Shards are copied before the work is shared out.

A donor no longer waits until it is prepared, and gives parts that are only on its disk. One of 0.2.0 would wait for ever, so the donors are first asked whether they have the same plan.
Our first guard was the feature level. The simulator showed that to be a mistake: it never raises the level, so no story made a copy. **It has never sent `Interrupt` either.**

## Second copies of shards

[An earlier entry](giants-under-churn.md#the-floor-of-a-recovery) decided against them, as a scan for lost shards takes 2 s on a calm fleet. On the day it took 19 s or more. It also needs the columns of every split, which each restart takes away.

Each shard goes to the worker that would inherit it if its machine were lost, so after one death every heir finds it on its own disk. After any other change it is copied from there. The bytes go to a file as they come, and are not decoded.
For 10 billion claims of `rings` that is 61 GiB, or 160 MB for each worker. A calm run pays that only once it has lasted for ten times its preparation. One that has met a death or a leaver pays it at once.

We first overlooked leavers. One goes with the next death, and holds the second copies of about three of the dead machine's 128 shards. So in a rolling restart nearly every death would still have cost a scan. A leaver's copies are now made again at its notice.

Of five machines that die together, about one shard in twelve loses both holders. All then scan once, as before.

## Keys that outlive an epoch

**Not built.** `KeyCache` could be handed on as the rules are. All its entries are checked by digest but two: the cuts of a batch by destination, and a lane's punctuations. But it would gain little on the clock.

- After a death a third of the workers inherit a shard. Their lanes have other rows and learn again, and every sender's destinations change. Each version waits for all of them.
- After a restart only the newcomers must learn, but each version waits for those. And the carried table is restored in other batches, so the index of its keys, and all matches with it, would be made again on every worker.
- What is stale would hold its memory for eight versions, and 3 GiB barely hold what `rings` remembers.

It would take keys that are learned shard by shard, destinations that are numbered by shard, and a standby that runs a whole version. Until then an epoch's first version costs five or six later ones, and the aim is to have few epochs.

### A leaver waits for the epoch to repay its beginning

The next machine of a rolling restart stops when the last has exited, so the run itself sets the pace. The standby is prepared at once, and the switch now waits until the loop has run for ten times as long as its first version took, by the clock.
The old rule went by the coordinator's processor time. It saw nothing of a pipeline that runs empty, and let `logistic` switch after two versions.

That wait is bounded by the leaver's extra stay, which was 10 s for the day's giants. A run that spans the fleet now gets six times as much, and still 55 s at most, so the manual's 90 s hold. A death comes about as often, and a leaver whose standby is ready goes with it at no further cost.
Half of that time is given to the copy alone, before the takers turn to the source. Once a leaver has been killed early, only half of its notice is used.

**The price:** beside such a run, a restart takes up to 80 s for each machine. Smaller runs have next to no extra stay, and are as before.

## A replay

Its newest checkpoint is in the run's record, as `replayed`. No client sees that, and the replay's end must still have the digest of what was saved. It is forgotten if one of its files is lost, or if the result differs, and the replay then begins at the first version.
Nothing is noted once a batch has been read without a vote, as the next coordinator may have the right copy. A replay's leaver gets no standby. It stays for 8 s or more, and its loss costs a checkpoint's gap.

## What was deleted, and what was not

`scans_again` and `has_repaid_first_version` are gone. The rule for young epochs is left only for loops without splits, after a leaver was really killed: a shuffle still cannot be handed over.
`extra_stay` and `LONG_STAY` stay. They are for an epoch's first version and for a long iteration, which no copy makes cheaper.

## The simulator

The story `thrift` kills or restarts a machine after each saved version, from the first claim on. **Progress** is a rule: the run must save again within a minute, and end.
**Thrift** is a count: how often the living processes have together read more than the input has. It is no rule, as two cases rightly break it. A holder of columns alone may have too many splits, and a run that has lost too many workers cuts its input anew.
`second_copies` counts the deaths after which no one scans.

## On 24 machines

One day without a store, over 4.8 billion claims, was stopped after about six minutes. Its build did not yet make a leaver's copies again.

- `rings` ended after 167 s, which is 3.6 times its time alone. It had three epochs, and only deaths ended them. The two leavers beside it stayed for 54 and 55 s.
- Its 5,888 second copies were complete 50 s into their epoch, and 10 s before the next death. That death still made all scan. A leaver went with it, so this is probably the case that was mended afterwards.
- `logistic` did not end. It was queued for 94 s, and met three deaths in the 63 s after that, one of them of three machines. It had saved 43 versions of 80 after 147 s of work, of which the last 47 were beside a second `logistic`. No `calibrate` was admitted.
- Its standbys took 16 to 20 s, or had not ended by then, where reading at once had taken 6 to 12 on the earlier day. Beside a second giant a leaver has no idle time, so the copy's time alone was spent in vain, and the takers read after all.

## What stands in the way

- An epoch's first version, as above. With a death each minute and a third of each worker, it is about half of the time that `rings` has.
- A death during a shuffle makes all scan again for the lost shards, and a table that is scattered but not kept by split is built again whenever the group changes.
- A leaving coordinator costs two epochs.
