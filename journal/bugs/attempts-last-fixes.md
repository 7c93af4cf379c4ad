# Attempts to break five late fixes, and a check of changed tests

An independent check, on the binary of 339eb4cd. The simulator was not run.

| what was assumed | cases | found |
| --- | --- | --- |
| members are listed before a standing | 3: the standing comes from the drained worker, from a bystander, or is of a forgotten worker | nothing; the old files stayed, and the run came back whole |
| a run that skips epochs keeps its own files | 2: it saves versions during the skip; then all nodes die, and the catalog stays or goes back to before the skip | nothing |
| an asker that drains stands for its machine | 3 | [a lagging store won](N-inputs-a-draining-asker-silences-its-machine.md) |
| a name with a digit is a batch | 1 | [the run waited](N-inputs-a-stray-name-with-a-digit-passes-for-a-batch.md) |
| hard links do not pass for the store | 1, for an input of a single file | nothing |
| the order of the hosts decides where rows go | 3: a slow host before a quick one, and a read-only one first or behind a hung one | nothing |
| spare logins do no harm | 2 | [15 sessions, where five are promised](N-delivery-spare-logins-pass-the-limit-of-sessions.md) |
| nothing is kept of a stage that only counts | 3 workflows, each twice on one cluster | nothing |

Two of those three workflows had a false alarm before their loop. The one whose wide rows are made in the loop had none, so that way was only read.

## Only read

- **Standings.** `forget` writes its standing without listing members first. That is the operator's word, and the case above did not stage it after the backup.
- **Skipped epochs.** The write that sets `displaced_epoch` also fences off those epochs, and a merged late record has no coordinator. So none of them can commit a file that repair has removed.
- **Hosts.** A login may be 5 s old when it is chosen. Its server took writes at some moment after the question was asked, as with a login in turn.
- **Counting.** The flag is set before any row is dropped, and is never cleared. It is read before a lane keeps its part, before a wave ends, and before the edges close.

## The changed tests

| change | as strict as before? |
| --- | --- |
| two follower tests submit a draft before the cut (2566ee59) | Yes. They demand the same of the follower, and no run exists before the cut. |
| the simulated operator heeds only the status of a first batch (7f971de1) | Yes, and stricter than just before. It still helps a stream that waits for its first batch, where it once helped a refused submission. |
| a status that withholds an order must say `paused` (a2e88027) | Stricter than just before, but not as strict as at first. The first form demanded the final phase and version 2 of that status too. A lower version, and `paused` after a cancel, now pass for that moment. They belong to [an open bug](N-catalog-a-backup-of-a-cluster-of-one-machine.md). |
| a text that becomes a time must give an error (3aa42db9) | No: the old test demanded the answer with all digits, and the engine still does not give it. Against a silent cut it is stricter: 14 cases that must pass, for 3 that might fail. |
| `…_if_it_had_reached_a_higher_epoch` (e73019e1) | Stricter in what it demands: on every worker, before the delete, with the rows of the recovered run, and no longer expected to fail. It waits for the removal, where it allowed 5 s. |
| `test_planning_ends_with_a_cancel` (08ae5b45) | Its demands are the same, but it does not show what its name says. All planning takes less than the 8 s that it allows, so it would pass if a cancel stopped none. That was already so before. It has since been renamed, and [three other tests](N-runtime-planning-outlives-cancel.md) show that. |
| the helpers of ba503684 | Yes. That commit only adds one. Its parent, fc2c786a, lets `write_entries` take bytes and splits `spoilable_fleet`, with the same effect for their callers. |
