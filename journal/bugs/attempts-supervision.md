# Attempts to break the supervision of work outside the lanes

An independent check of the fixes of C2, C11, C12, C17 to C20, H21 and H22. It ran 50 new cases, each on two workers with
512 MiB, beside an innocent run and with another after it. A worker and its children were to be killed at 2 GiB.

| what | cases | highest peak, MiB | outcome |
| --- | --- | --- | --- |
| `until` | 5 | 464 | paused or failed, with a reason |
| states and Loop End | 5 | 715 | paused or finished |
| rule sets | 5 | 839 | paused, failed, or idle after `cancel` |
| pausing and resuming a large state or carried table | 2 | 745 | went on; the table did not fit to begin with |
| depth and planning | 6 | 732 | refused, paused, finished, or idle after `cancel` |
| 30 or 60 submissions at once | 3 | 475 | all accepted |
| large folders and batches | 9 | over 2,048; 821 after the fix | [a worker was killed](N-inputs-an-enormous-folder-kills-a-worker.md) |
| `why`, rows, states and pages, for 20 to 200 clients | 8 | 949 | [honest readers were refused](N-frontend-honest-readers-are-refused.md) |
| delivery of 16 and 60 sinks | 2 | 535 | versions were delivered |
| decoding in sandboxes that crowd each other | 2 | 941 | finished in their first epoch |
| hundreds of sinks | 3 | 299 | [one was paused](N-runtime-a-batch-is-claimed-once-for-each-sink.md) |

Apart from the folders, the highest peak was 949 MiB, or 1.85 times the budget: 30 `why` at once over wide rows. That
includes the sandboxes, which have 512 MiB of their own. Where no worker was killed, the innocent runs were right, and the
later one took at most 5 s.

**Real sizes.** One folder of 50,000 files ran on these workers, at 283 MiB. By arithmetic, 3 TB in that many files has
lists of about 22 MiB, which the smallest worker accepts. Each further input of over 8 GiB adds 2 to 4 MiB of digests.
Neither 3 TB nor 400 workers was tried.

**Seen, and left.**

- On a cluster that is not secured, [unread pages of a run got its other readers 503](N-frontend-unread-pages-keep-out-other-readers.md) at that worker. That has since been fixed.
- Of 30 `why` at once over wide rows, 10 got 503 after their wait for room.
- Lists just within their limit are stopped for `too little room` if several are pinned at once: 16 inputs, 20
  submissions, or batches that are pinned ahead. No worker passed 821 MiB.
- [A chain of 900 windows](N-memory-a-chain-of-windows-claims-too-much.md) was paused for a claim of 884 MiB, when no worker
  had taken over 278 MiB.
- A decoding sandbox that the common limit kills still counts as a failure of the machine. No case made a run retry.
- All workers were on one machine, and no bucket was used.

**Tests that the fixes changed.**

- `many_small_sinks.yaml` was given smaller files after it had failed. That was less strict, and has been undone.
- Two cases no longer ask for the name of the step that lacks room. That is less strict. They were new with the fixes,
  and the name is indeed missing when the worker's last defence stops a run before a lane notices.
- The operators' tests pass a supervisor that does nothing, where they had none, and those in `ranges.rs` fill in new
  fields. They are as strict as before.
