# The simulator, and what it found

Baton is tested by deterministic simulation, as FoundationDB and TigerBeetle are: the real worker code runs against a
simulated network, disks and clock, and a random seed decides every delay and every fault. This entry says what the
simulator covers, what it has found, and how we know that it can find bugs.

**Problem.** Real processes cannot be killed between two chosen instructions, do not lose unsynced writes, and do not fail
the same way twice. `crates/sim` runs the real worker on one thread, with a paused clock, and draws the order of all
tasks, every delay and every fault from a seed. Its checkers see what clients get, what the catalog is told and what is
on the disks. A seed has 2 to 8 machines, a few runs and up to 14 overlapping faults, and takes about 0.2 s of a core.

It does not run etcd, its launcher, HTTP or the real client. Those are left to `tests/faults`.

## The long run

`cargo run --release --example simulate -- 0 --count 20000 --threads 6`, run as slices of a thousand. The code was that of
b4f1cc6 without the five commits from 8a8bd90 to b2dc52c, which landed while it ran.

None of the 20,000 failed. They had 86,793 runs, 171,579 faults and 506,097 commits, in 162 simulated hours and 16 real
minutes. In 62 runs the catalog and every witness in reach had forgotten the run, which the checker then allowed when
the catalog went back amid other faults ([it no longer does](a-catalog-that-forgets.md)). The sweep before, at 59ba882, failed 4 of 12,000 seeds, by three bugs.

Seeds 20,000 to 24,999 were then run at c968156, and one failed, 23051. A catalog lost a submission in a very short outage
and was never given it again; later every spare copy was destroyed. By our reading of the code, repair had missed the
outage, so it now goes by the catalog's era. Only seeds 0 to 499 were run after that. So more bugs this rare are likely.

## What it found

These came from the sweeps before that one, over 34,000 seeds on several commits. None gave a wrong row. Any change to the
code changes what a seed does, so a fix is not shown by its seed passing, but only by later sweeps.

| what happened | mended by |
| --- | --- |
| A run was submitted with no replica in reach, or with the only disk full. Then the catalog was lost, and the submission with it, so even a finished run could never be read | A submission is accepted only once a worker has fsynced it, and whoever holds a run's head also takes a copy |
| One worker paused a run and another resumed it. To the second, the record looked as it had last seen it, so no witness was told. After the catalog went back, the run was paused for good | Every order is news |
| A cancel was accepted by a catalog that had gone back. Then a witness returned with one more version, and the run was running again | Bringing the catalog forward keeps later orders, and just after a restart an order waits for all witnesses |
| A client was told that a run was gone before any witness had the tombstone, and the run came back | That answer waits for the witnesses too |
| A resume was acknowledged with the record's old sequence number, so it was no news, and no witness was waited for | It answers with the record as written |
| After the catalog went back, an epoch's number was used again, and a worker that remembered the first use removed the second's files | A worker reads the catalog, and so brings it forward, before it removes anything |
| A coordinator that was cut off from the catalog was replaced and never heard of it. It kept its reservation, and the queue stood still | It asks the witnesses |
| With one machine left, a resumed run was `queued` for some seconds with no reason | It gives one |

All but the last two need a catalog that goes back in time; see [a-catalog-that-forgets.md](a-catalog-that-forgets.md), which also
has a bug that the simulator missed and a fault test found. Runs that were stuck while one machine's fault lasted had been
reported before there was a queue. That did not come up again in these sweeps, and we do not know which change mended it.

Twice the checker was wrong. It wanted a cancelled run's carried rows to be computed again when every copy was lost, though
nothing will ever read them; it still wants two copies while there is one. And when a lost checkpoint was made again to the
same bytes, it went on guarding the files of the one before.

In seed 303712 at f1ae5af, all three founders were lost before any new worker had become a witness, and then one of the new
workers was isolated, so the others could never enrol and no run could save its first version. The isolated worker already
had their names on its disk, but each attempt to enrol forgot the answers to the earlier ones; now an answer counts until the
worker that gave it restarts (`cluster/enrolment.rs`).

## Three sweeps of 50,000 seeds

Each was `cargo run --release --example simulate -- FIRST --count 50000`, in slices on 10 machines of 8 cores, where it takes
about four minutes. Each story also ran with about 300 new seeds. No seed gave a wrong row.

| commit | first seed | failures | what became of them |
| --- | --- | --- | --- |
| fad8ed1 | 200000 | 7, of which 5 broke a promise or lost sight of a run | [All were mended](a-catalog-that-forgets.md), one of them without a test. |
| f1ae5af | 300000 | 11, and one of the story `flapping` | See below. All were waits that did not end, or took too long. |
| f09d16f9 | 400000 | 13, and one each of the stories `half_cut_off` and `congestion` | See [below](#the-third-sweep). One took back a version that a client had seen. Two still fail. |
| b90ce791 | 600000 | 1; the stories were not swept | See [below](#the-fourth-sweep). It still fails. |

Five of the second sweep's failures were the check's own mistake: it waited for the status of a run that had been deleted
(b691905). Five pass since 57a3d72, the fix to enrolment that is described above, though only two of those were traced to it.
The last two took longer to understand. Each is now a test in `crates/sim/tests/seeds.rs`.

- **304175.** Two of three machines lose their disks, and the third is then cut off for good. The two took a run from each other
  every 5 s, and saved nothing. They cannot become witnesses without the third, which might come back to an emptied catalog and
  recover it without knowing of them. So a new run must wait. But its coordinator waited while it held the lock on the run's
  record, so it stopped renewing its lease, and gave no reason. It now waits outside the lock, and the run pauses and says why.
  Only `baton forget` can end that wait. The simulated operator did not know this case, and now gives that command when the
  machine that is away is the last one with a witness's disk. An independent check found that the seed would then have passed
  without the fix, so the story `last_witness` now demands the pause, its reason and an unchanged epoch.
- **5000020027.** A machine that is cut off every 3 s made the run take 184 s, against 86 s if it stayed dead, where twice is
  the limit. Only one epoch was lost, but another worker took over. Our first guess was that it had fewer threads, and we made
  the stronger worker take over. That changed nothing: it had more. The trace then showed one edge falling 80 s behind. The new
  coordinator owned half of the rows, and its rows to itself were cut into slices, each of which was charged for the whole
  dictionary that they share: 197 bytes, where the same rows from another worker cost 49. With the simulator's window of 64 bytes,
  that halved the channel's speed. A slice is now charged its part of the batch, and the run takes 109 s.

### The third sweep

This was the first sweep with the [failure detector](slow-is-not-dead.md), resumed connections and gateways. Its 15 failures had six
causes, of which five are mended. The whole sweep has not been repeated since. At 6854a4c4, seeds 500000 to 502999 passed, and so
did 100 further seeds of each story that is named below, and of `half_cut_off`. The last column says how many seeds of a new story fail
without the fix; `cargo test --release --test stories` runs those seeds.

| seeds | what happened | mended by | story |
| --- | --- | --- | --- |
| 429723 | Only a run's coordinator knew the run's high watermark. It was drained and taken away. A worker that could not reach the catalog then asked all the others, and showed version 0 after a client had seen 6. Nothing saved was lost. | If a drained worker cannot be asked, and the highest watermark found is behind the record, the request is refused. | `drained_coordinator`, 5 of 10 |
| 407465, 407736, 407842, 411547, 411724, 412153, 422657, 422997, 438896, 444276 | One machine was left, and after 20 s the run still said that it was running. A narrow run asks only as many workers at a time as it lacks, and a worker that hears no one now takes 4 s to give up each. Three of the ten were traced to this, and all pass with the fix. | If no other machine has answered after 0.5 s, all members are called at once. | `silent_fleet`, 10 of 10 |
| 400846 | A run hung for good. A worker joined an epoch and left it at once, as it was cut off from the coordinator. Its hub overlooked that until the first `Open` should come, but that `Open` was sent through the same worker, as a gateway. | A hub takes a refused heartbeat for a loss as soon as its own row has joined. | `restarted_gateway`, 4 of 40 |
| 3001040140 | A worker on the other side of a partition replaced a healthy coordinator, and could not reach the saved files. Its call failed almost at once, because an earlier call had been waiting, so the coordinator had no time to show itself alive in the catalog. | A silent coordinator always gets 1.2 s to write its record. | `hasty_takeover`, 7 of 10 |
| 3015040038 | A death was noticed after 2.9 s, and the next epoch came later than the 3 s allowed. A hub called its row only to pass on the coordinator's heartbeats, and for 0.65 s it made no call. We infer that a heartbeat was waiting for TCP's timer. | A hub also calls its row when a heartbeat is 0.1 s late. | None. Only `congestion` covers it, and 1 seed of 320 failed there. |
| 400594, 418441 | **These still fail.** Every disk but one is replaced by an empty one, and the last one is full for good. New workers become witnesses only when an old witness has written down their names, which this one cannot do. The runs pause and say that too few workers have a change on disk. | Nothing. We found no way to do without that write that we could show to be safe. | |

## The fourth sweep

Of 50,028 seeds from 600000, only **642006** fails. The coordinator's machine loses its power, one machine is left, and 20 s later the
status still says `running`. The log shows the survivor writing the run's record every second or two, with the dead coordinator still
named in it. `vacancy` in `coordinator/takeover.rs` looks only at the record's sequence number, so it would take any such write for the
coordinator's renewal of its lease. We have not found what makes those writes; a client that repeats an order is our guess, and the catalog
does not restart. Nothing was saved or lost. The guess was right, and it has since been mended as
[H9](bugs/H9-a-repeated-order-keeps-a-dead-coordinator.md).

## The fifth sweep

At 24b9b77, seeds 800000 to 807999 ran, and 60 new seeds of each of the 55 stories. The two stories that were expected to fail did.
So did one seed, [by a mistake of the check](bugs/N-tests-the-checker-wanted-a-cancelled-runs-next-states.md).

## The checks can fail

`crates/sim/planted/run` applies each patch in turn, and runs seeds 0 to 299, which are those of every test run. The first
four rows were run at 85f1098, and the others at 59ba882.

| planted bug | seeds that fail, and the check | fault test |
| --- | --- | --- |
| both copies on one machine | 67: promise 3 | caught by `test_nothing_is_saved_or_released_before_a_second_machine_has_synced` |
| a carried update replayed twice | 25: promise 2 | caught by `test_a_worker_is_killed` |
| a neighbour's version applied | 300: promise 1 | caught by `test_a_worker_is_killed`, already in its run without faults |
| files removed too early | 50: promise 3 | |
| release before the second fsync | 300: promise 3 | caught by the same test as the first |
| no epoch fence on the record | 4: each version is saved once, by the epoch's coordinator | not caught by `test_a_frozen_worker_wakes_just_as_it_is_replaced`; caught, 3 times of 3, by the later `test_fence.py` |
| no fence on messages | 4: an assertion of the worker's | |
| lost copies are not made again | 50: that very check, or promise 3 | |
| a pause without a reason | 10: promise 5 | |
| a read from the worker's memory | 89: mostly promise 4 | |

No fault test was tried where the cell is empty. The fences are the thin spot: each fails only 4 seeds of 300. An old coordinator
usually learns from its worker group that its epoch is over, before it gets as far as writing. So `test_fence.py` freezes
a coordinator that holds a durable checkpoint, and wakes it where it can hear the catalog and no worker.
