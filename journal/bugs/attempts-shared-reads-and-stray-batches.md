# Attempts to break shared reads of the members, and the rule that a file is no batch

An independent check of [the shared reads](N-tests-some-fail-on-an-overloaded-host.md) and of [that rule](N-inputs-a-stray-file-with-the-name-of-a-batch.md).
It found no new bug. What has no number of cases was only read.

| what was assumed | cases | what it found |
| --- | --- | --- |
| A shared list has every member that had joined before the call | 4 joins, with 21 callers each | held, also after a restart of the catalog and after an old backup |
| A restored catalog does not repeat a revision for other contents | | held: revisions are drawn at random |
| A lost quorum is told as soon as before | 2, with 14 callers each | held: after 10 s, as at 149804f. A caller that has joined a read which fails waits for one more, and no further. That was not hit, and is a recorded cost |
| A read goes on if its first task is dropped, or stands still | | held: any task that waits drives it, and no lock is held while it waits |
| A batch is never a single file | 2 | held: the documents offer only folders, and such a stream is refused for its lack of `_SUCCESS` |
| A file in the place of a batch, or of a folder above it, is waited out | 2 | held: the run says so, and reads the batch once it is there |
| A link to a folder is a batch | 2 | held |
| A link that leads nowhere may count as nothing | 2 | the machines are said to lack their mount. Two on an old store won in one case, as they did at 149804f. They no longer do, since machines that are up count against them |
| A look that fails is not taken for an absent batch | 1 | held: a link to itself on most machines fails the run, and names the path |

## The tests that were changed

| test | is it as strict? |
| --- | --- |
| `test_planning_ends_with_a_cancel`, renamed | Yes. Only its name and its comment differ. |
| the story `cancelled_planning`, which now counts only the jobs of runs on several workers | Yes for the planning of an epoch, which is its subject. It no longer counts planning ahead, which ends after 2 s whether or not the run is cancelled. |
| `…_bad_mount_cost_only_time`, with three empty mounts of five | It no longer demands that the run ends with no help. It demands the wait and its reason, and then the same rows. Two empty mounts need no help. |
| `test_a_stray_file_in_a_mount_point_is_not_taken_for_a_stream` | Yes for its subject: a stray file that passed for a stream would give another reason. On day 2 it would also let the run end at once, which other tests forbid. Its case of a voter with a copy is gone. |
| the test that two machines take new files while the others lack their mount | No: it is gone, and nothing demands that any more. Its successor keeps only the check of a restart, with the same files and the others down. |

P59 allows a run to go on or to wait, so it made none of the last three wrong, nor does it forbid the wait. They were wrong by P2 and P62.
Their scenes cannot be told from one in which most machines have moved to another store, and there the same decision gives a wrong answer.
The wait is a real loss of availability.
