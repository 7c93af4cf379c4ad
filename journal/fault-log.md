# When an outage held

**Problem.** The fault log tells the checker when each fault was made. During an outage, the checker demands that no version is saved and that
runs pause with a reason (promise 5). Two rounds of the [independent check](independent-check.md#what-went-wrong-with-the-check-itself) reported a
breach that came from the log. Mending a partition of 16 machines takes about 0.3 s, and the log ended the outage when the mending was finished. Some
workers reached each other before then, and rightly went on.

**Why the tests missed it.** A line had one `end`, and nothing said whether that was before or after the mending. The tests on one host write it before,
so they never met the problem. On real machines partitions were logged by hand. The checker's own test had an outage without an end.

## Options

| option | verdict |
| --- | --- |
| Ignore the last half second of every outage | Rejected. It would hide a real breach in that time, and a slower mending would still give a false one. |
| Keep one `end`, and say that it comes before the mending | Rejected. An old log and a new one would look alike, and the same mistake would again pass unseen. |
| Log both moments, under different names | Chosen. |

A line now has `start` and `made` around the making of a fault, and `mending` and `end` around its mending (`tests/faults/fault_log.py`). The outage
certainly held from `made` to `mending`, and only may have in the rest. A log without `mending` is refused. The file is also a command that runs the
orders to make and mend a fault, and takes the four times itself.

## The checker is as strict as before

- Its limits are the same. The 3 s in which a commit may still land and the 10 s to notice still count from `start`.
- In the tests, the scenes and the timetable, `mending` is the very moment that was called `end`, so they are judged up to the same instant.
- At first there was one new allowance: an answer was not judged if it was asked for before `made`. It has been removed, as
  told below.
- A run that is stuck is excused only until `mending`, however long the mending takes.

`test_checker.py` shows that a saved version, a run that is `running` and a pause without a reason are each caught 10 ms before the mending begins, and
that answers during the mending are not judged.

The two rounds were not judged again, and stand as they were reported. The log still assumes that the machines' clocks agree.

## An independent check

An engineer who wrote none of it read every change to an existing fault test or simulator check from 05b55ff to 4751a68.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| d3a3d1c, `mending` in place of `end` | Yes. It demanded a pause while the outage was being mended. | Yes. |
| d3a3d1c, answers before `made` are not judged | No round had failed for that. | **No, and it is removed.** |
| d3a3d1c, `strike` writes its line after the mending | No. | **No:** an outage whose mending raised an error was not logged. It now is. |
| dab74dd, a simulated client gives up a read after a minute | Only because the checker then excused a lost submission. | **No, and it is reverted.** It hid reads that are refused for ever. The excuse is gone, and [so is the loss](a-catalog-that-forgets.md#two-things-that-the-rule-had-missed). |
| ac300c1, only a user's pause must hold | Yes. A resume can rightly be answered with `paused`. | **No:** it went by the words of the answer, so a pause that was answered with another reason was not checked. It now goes by what the client asked for. |
| 2e58f17, a larger run meets the full disk | Yes. The smaller one need not spill on that worker, and the test then failed for lack of evidence. | Yes. Its assertions are the same. |
| `flapping.rs`, equal memory budgets | Yes. It compared two runs whose coordinators had different budgets. | Its limit is the same, but no run spilled any more. The seeds from 5500000000 on now give every worker the small budget. |
| `flapping.rs`, no reason is due in a run of one epoch | Yes, where a short pause ends no epoch. | Yes, for every run that loses an epoch. |
| 834cc28, the checks of a catalog that goes back | They excused too much. | Stricter for clients, and looser in some other places: see below. |
| 61091b9 put a witness's state in `records-state`, which two tests in `test_saving.py` took for records | They were right until then. | **No:** one wait was always met, and another never. Both now look at the runs' records alone, as they did before. |
| dab4106, a longer wait in `old_records.rs` | Yes. It held a request up for months, which the guarantees exclude. | Yes. |
| 3c8cb09, an error's summary may stand for its message | The promise itself has changed. | Not quite: the summary is accepted even if a copy of the message is in reach. This is left. |

**The catalog's new rule** (834cc28) removed the excuse that let a simulated client lose a run, an order or a delete. These
parts of it were judged by reading alone, and none was changed:

- The auditor does not check the step to a record that is a restored copy. The same record was checked when it was first
  written, and clients still notice if an order or a witnessed version is undone. That is sound.
- It does not check the files of a late write after the catalog has gone back. No one is told of such a write unless the
  recovery keeps it, and files are checked again at the end of the seed. So a missing copy is found later, or not at all if
  repair has made it meanwhile.
- During a recovery a deleted run may be in the catalog, and that is checked when the recovery ends. No one believes the
  catalog before then, so that is sound.
- A simulated operator declares lost workers gone, which the rule needs. But if any disk has been lost or is new, it declares
  every worker gone after 80 s. In those seeds that would hide a recovery that hangs by mistake.
- The random faults no longer let a new disk meet an emptied catalog. **The old test was not wrong.** A blank worker that is the
  first to reach an emptied catalog takes it for a new cluster's. The guarantees list that as an assumption, but it is a
  defect, and is open. Mending it needs founding a cluster to be an operator's explicit act.
- A reader is still answered after 2 s without two witnesses, so there a timer decides whether a version that was shown can
  be taken back. Its rows would come again unchanged. That is documented, and is open too.

**Forged breaches.** Three histories passed the mended checker: a run that is `running` 25 s into an outage whose `made`
equals its `mending`, and a version that is saved 13 s or 20 s into an outage that took 12 s or 4 s to make. A late `made`
also dropped the first reading, with which the later ones are compared. All three are now reported, with the remark that the
outage was still being made. The first two are in `test_checker.py`.

**The drivers were run**, with the binary of e84efc6, on one busy host. `python -m faults.ordeal secured` made its 17 faults
under 145 runs. It found no breach of an outage, and one real breach elsewhere: a revoked token was accepted after the catalog
had gone back. [That is mended](a-catalog-that-forgets.md#two-things-that-the-rule-had-missed).

`machine.py` played the whole timetable of 55 faults on five workers and three catalog members, under 443 runs, with the commands
of [tests/README.md](../tests/README.md). No promise was broken, and no node stopped by itself.

## A second independent check

Another engineer, who wrote none of them, read the changes that the first check had made (5bcabb6 to bf9761b), and a149675.

| change | is it as strict as before? |
| --- | --- |
| `promises.py`, `test_checker.py`: an outage is judged from its start | Stricter. It judges every answer that it did, and those during a slow making too. The limits are the same. |
| `fault_log.py`: a fault whose mending fails is logged | Stricter. `mending` is taken at the same moment as before. |
| `test_saving.py`: only the runs' records count | Yes. The same waits and assertions apply, and a witness's own state can no longer satisfy one. |
| `checks/orders.rs`, `run.rs`: a check goes by the order that was given, and a client never gives up a read | Stricter. |
| `flapping.rs`: seeds in which every worker spills | Yes. They are added to CI's seeds, under the same limit. |
| `bad_mounts.rs`: partial and stale copies meet other faults | Yes. No check has changed. Fewer seeds now end with such a copy still in place, as a storm clears it. |
| a149675, `runaway_run`: the culprit is admitted first | The old story was wrong: with room for one run, the innocent one could keep it, and nothing ever crashed. But the change dropped every history in which the innocent run is first. **Mended:** both are submitted together again, and the innocent one is paused for a moment only if the culprit gets no turn. |
| a149675, `runaway_run`: the culprit's jobs end after a crash, and before the innocent run is read | **No, and it is reverted.** The innocent run no longer had to finish beside jobs that hang, and that hid a real defect. A worker plans a workflow once for all its runs, so a run waited for ever if another run's planning job hung (seeds 3008000104 and 3008000213). It now plans for itself after 10 s, and the story's first 400 seeds pass. |

The three points that the first check left open are [closed](a-catalog-that-forgets.md#what-an-independent-check-left-open). That
changed the simulator in these ways, which their author cannot judge independently:

- The storm again lets new disks meet an emptied catalog. Its workers are told the size of their fleet.
- No version that was shown may go back, whatever the catalog loses, and neither may the end of a run.
- The operator no longer declares every worker gone after 80 s. Apart from workers that are lost for good, it does so only for
  the machine of a lasting fault, and only if another machine has an empty disk, so that the rule cannot be met. It now also
  declares lost workers gone when a new worker has waited for 20 s, and not only when a recovery has.
- A unit test said that one of two machines is enough for a recovery. It now says that it is not.
