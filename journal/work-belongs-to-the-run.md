# Work belongs to the run

At full size, under ordinary faults, the main job did not end. An independent check found three roots:

- **A.** What an epoch has done dies with it.
- **B.** A slow store is taken for a broken one.
- **C.** The queue counts the wrong things.

This entry has the first part of A and one rule of B, and then [the design for the rest](#what-is-left). Nothing here has been on a fleet, and nothing was timed:
the host had three busy threads for each core, and the build was barely optimized.

## What was done

| the check's scene, on one host | 0.2.0, by the check | now |
| --- | --- | --- |
| G1: `calibrate` on 16 workers, beside a run that fills memory | a death costs 85% of the table; it never saves | 7%, as in the control; it saves, and has fetched 1.1 tables |
| G2: a `start` with `DISTINCT`, and a death every 7 s | nothing saved after six | saved after one, with 72 requests in its second epoch |
| G3: a table on the disks, beside a giant | most is fetched again | none is |
| G4: another run reads between two epochs | most is fetched again | the dead worker's 9%, and 1% more |
| G7: 24 workers, and a store that needs 13 s for a read | nothing is read | ended after 62 s, in one epoch |
| two leavers in a row after a lost one (`test_kept_work.py`, run on both) | an epoch ends for each, within 0.2 s | one ends, and the second leaver stays |

Each is one run, of all changes together. G1 and G2 overlap: the scene of G1 no longer scans anything again.

### The storm of epochs

On 50 machines an epoch ended every 2 s during a rolling restart. The rule for young epochs ([standbys](standbys.md)) lets one begin anew without a leaver, once a leaver has been lost.
That evidence lasted until the run saved. But giving way lets the leaver exit, an operator then stops the next, and the new epoch is young again. The rule made its own trigger.

Now the evidence is only how the *last* epoch ended. So there is at most one such switch for each lost leaver, and the epoch after it keeps its leaver for the whole stay.
To delete the rule was the other option. Where machines are killed on a timetable it took the first save from 29.5 s to 12.6, and there each switch follows a loss, so that should be unchanged. It was not measured again.
The rule can go once [a leaver hands its splits over](#a-what-an-epoch-has-done) during the load.

### Partial groups

`SELECT DISTINCT region FROM claims` shares its scan with the prepared table. Its groups streamed to the coordinator, so every epoch before the first save scanned all splits again.

| option | verdict |
| --- | --- |
| Scan only `region` again | Done too, as other branches need it. Alone it leaves one request for each row group in each epoch. |
| Keep that column in memory for good | The check's proof of the cause. It grows with the rows, and not with the groups. |
| The coordinator remembers whose groups it has merged | It dies with the coordinator, and is a new ledger in which a split can be counted twice. |
| **The planner puts the groups into a table that is kept split by split** | Chosen: `optimizer/cut/partial_groups.rs`. |

The choice needs no new bookkeeping. The groups are named by the fingerprint of their operators and the digest of their split, as the rows are, so no other plan can mistake them.
In each epoch the coordinator cuts the input into splits once, and names for each the one worker that supplies it, kept or read. A part that it does not name is not used, so a half and its whole are never both merged.
Files, damage, refreshes and evictions are handled as for any table. So there is no new state machine, and no new forged breach. `test_kept_work.py` merges counts, sums, means and variances across deaths.

Groups are small and outlast their rows, so they have no say in who gets a split (`Scan::leading`). They are kept only if they go to the coordinator or are estimated at under 100,000, and only beside a table that is kept split by split.

### Between two epochs

An epoch holds its parts, and between two epochs nobody did. Now the coordinator ends an epoch with `Interrupt` in place of `Stop` if another is to follow, and the worker marks what the epoch held as in use (`cache/interludes.rs`).
It does the same when it loses the coordinator, or a newer epoch arrives. The mark ends when the run's next epoch pins, or after 20 s. It decides only what is evicted, so it cannot change an answer.

Never to evict spilled rows was the other option. It needs a budget of disk, and does nothing for the splits that are in memory and have no file yet.
The 20 s are a lease, and the one new constant: nobody tells a worker that the next epoch does without it.

### Columns on disk

A file was read only into spare memory. Without any check, one split of 36 columns would take over a gigabyte (`test_used_cache.py`). Now a scan may always take what a read of the source takes, and beyond that the room of passing rows.
**"Never fetched again" is not reached for large files,** as a file has one digest and must be read whole.

### A late read

A request was dropped after 10 s. A longer timeout only moves the cliff, and holds up a worker that is cut off. Now the probe that a late read already sends *vouches* for it (`s3/overdue.rs`): while probes are answered, the first request stays.
It may be lost, so one fresh copy goes beside it, for 20 s, then 40. Hedges are still dropped after 10 s. Those copies are why 24 workers need 62 s for what the store could give in 40.

### What failed

- The first test of partial groups joined the rows to the state under `BATON_STRATEGY=shuffle`, and still scanned everything again. Its rows were then in shards, and [a lost shard needs every split](#a-what-an-epoch-has-done).
- Two scenes for the time between epochs never reached it, as the queue would not admit both runs. The third stops the catalog, so that no epoch can follow.
- One late object (G11) was not mended. To wait for as long as probes are answered passes its scene. But a worker with a bad path to one of the store's servers would then hang its run for good, and the run would keep its place.

## What is left

The steps are in the order in which to take them. Each can land alone. None has been tried.

**First, the simulator.** Give it two rules. *Progress:* if faults leave enough machines, and time for one recovery and one version, every finite run ends. *Thrift:* count the reads of each split by each process (`scan::open`); a process that lives, and has evicted nothing, reads none twice.
`stories/kept_work.rs` has the faults, and `stories/standbys.rs` the restarts, but only after the first save. The steps below are done when those rules hold with restarts during the load.

### A. What an epoch has done

Steps 1, 3 and 5, the shards of step 6, and the simulator's part were [done in a simpler way](copies-in-place-of-work.md).

1. **Move splits during the load (G12, G13).** `policy::decide` has only `Stay` and `Switch` before the loop, and nothing says which splits are finished. But parts are in the cache as soon as their lanes end, and `handover::copy` works within one epoch.
   Have `NextSplit` carry the keys that the asker has finished, so that `SplitPool` has a state for each split: `Waiting`, `Reading(rank)` or `Done(holders)`. Make that a pure type, with tests that forge a double grant and a finish by a stranger.
   A leaver then gets no more splits, its `Done` ones are copied to the stayers with the least, and the epoch switches when it has none that it alone holds. `Executor::lent` must no longer wait for the end of the preparation.
   A switch to a larger group sets `evens_out` to false, and leaves the evening to a standby. `ask_in_turn` asks the run's earlier workers before it stops at `Width::enough`.
   *Delete:* `short_notice`, `is_doomed`, `extra_stay`, `use_extra_stay` and `LONG_STAY`.
2. **Reads outlive the epoch (G6).** A lane cannot: it has the epoch's links, directories and account. The bytes can. Keep a worker's answers and open requests by run, pinned object and range, counted as passing rows, until their split is `Done`.
   `ReadRetries` then belongs to the run, and ends with the interlude. An interrupted worker reports its begun splits in `Holdings`, and `Scan::place` gives them back to it unhalved. Pinned bytes cannot be counted twice.
   *Delete:* `Recovery::is_hurried`, and the eighths.
3. **A head start in every epoch (G10).** `HeadStart::open` is for the first only, as it does not know which edges a split has kept. Move that test from `splits::read` into a function that both call.
4. **Files that are read piece by piece.** Give each batch of a cache file its own digest, over the key and its position. `CachedColumn` then reads as it goes, and a spilled part can be written as a file. Evicting becomes a move to disk, with one budget.
   *Delete:* the test of room in `read_column`, and `interludes.rs` with `Interrupt`. Until then, a run that goes back to the queue loses its spilled splits, and a standby's copies are not marked at the switch.
5. **A replay keeps its checkpoints (G15).** `Saver::run` notes the newest in `loop_end.replayed`, and only `refresh.rs` hands that on. Hand it on at every end, and put it in the record for the next coordinator. Then let `Steering` work while `record.missing` is set.
6. **Shards and keys (G14).** A lost shard needs every split. Have a background copy give each finished shard a second holder on another machine, on disk, by `Request::Adopt`; `Layout::owners` then prefers a holder.
   `KeyCache` and `SentColumns` move from `Executor` to `Memory`, as the rules have (`memory/rules.rs`), under the plan's digest and the worker's shards. `SentColumns` is an agreement between two workers, so the receiver must say at `Start` what it has.
   That is the one step that can give a wrong answer: write it as a pure type first. *Delete:* `scans_again`, `has_repaid_first_version`, and the waves of recoveries.

### B. The store

These steps, and step 2 of A, were [done in other ways](a-slow-store-is-no-fault.md).

1. **A second opinion (G11).** `Retrier::insist` gives up after `READ_PATIENCE`, and the coordinator blames the reporter. Instead, `ReadDelay` gets the file and the offset, which make a `connectors::Probe`, and goes to the coordinator as a hindrance while the read goes on.
   The coordinator has another machine try that place, as `inputs::inquire` does for changed files. Only if that succeeds, and the read is still late, is the reporter at fault. With step A1, only its split need move.
   Otherwise the run waits with that reason, and must be able to yield (C3). *Delete:* `READ_PATIENCE`, also in `standstill.rs`.
2. **Hedge while hedges win (G8).** `Hedger` earns its budget on every read. Let it earn only when a copy beats the first request, with a trickle to find out. `overdue.rs` then folds into it.
3. **A share of the window for each run (G9).** `window::State::enter` fits a request if the window is empty. Let it fit if its *reader* has nothing entered. *Delete:* the delays by `BULK_BYTES`.
4. **Less than one request for each worker.** A worker cannot know the fleet's demand. The coordinator can: `SplitPool::take` grants a split only while fewer are `Reading` than a limit, which halves when workers report overdue reads and grows by one with each finish. *Delete:* `State::rest`.

### C. The queue

Steps 1 to 3 [have been taken](whatever-has-a-place-takes-turns.md), and narrowing [must stay](a-share-that-is-saved-up.md).

1. **Resolve a demand once (A2).** `Work::time_on` is given wished-for workers (`Run::patience`, `Demand::is_brief`), placed workers (`has_had_its_turn`), listed ones (`pass.rs`) or threads (`occupancy.rs`).
   Add `Threads`, and `Demand::on(&[Member]) -> Fit { workers, threads, time, bytes_each }`. `Scheduler::hear` keeps the `Fit` in its `Run`, and `query.rs` makes its own. Brief is then defined once. The admission tests give every worker one thread; give them several first.
2. **Ask a run that can yield (A4).** `ask_to_yield` picks the largest, and then drops it for its priority. Pick among those that may yield, if the waiting run would fit beside the rest.
3. **Waits as values (A1, A3, A5).** `Standing::Running` gets what the run waits for: `Processor`, `Store`, `Batch`, `Client` or `Reader`, since when. `crowding.rs` counts only the first, and cold runs are admitted against the second.
   One pure function of that value says whether a run may yield, in place of the branches of `yield_reservation` and of `standstill.rs`. The status is made from it too, so that `RetryStatus::cause` no longer names a loss that is long past.
4. **One driver of epochs.** `coordinate.rs` with `epoch.rs`, `query.rs` and `target/standby.rs` become one state machine over those waits, with a query as a run whose record is in memory. Do this last: the steps above delete much of what it would have to carry.
   Then play the day without narrowing, and delete `crowding.rs` if it is no worse.
