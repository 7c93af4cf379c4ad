# N: A store that most machines have left is believed, although they are up

**State:** fixed. **Against:** P2, P58, P60, P62.

**How it showed.** Six machines shared a store. Four moved to a new one, and the old one lagged from then on. The two that were left on it decided a
stream's batch, and the run finished without its rows. It took only that the four lacked their mount, got errors from it, or did not have the batch yet.
In the first two cases the two also took a submission over a folder that lacked a file.

**Cause.** On a store that most machines had once shared, two were enough as soon as no further vote could come. That was meant for machines that are
down. It also left out every machine that had answered without giving a view.

**Fix.** Only machines that are down are counted for such a store (`needed` in `inputs/src/tally.rs`). Together with those that see it they must be most
machines. A machine that is up counts against every view that it has not given. No promise forbids the wait: by P59 a run may wait and say why.
[The case of machines that are down](N-inputs-an-old-store-while-most-are-down.md) is open.

The wait at first gave a false reason. The two that saw the batch were left out as unable to read it. The next coordinator lacked its mount, asked only its own
workers, and said `waiting for _SUCCESS`. One that lacks its mount now asks the whole fleet in turn (`pin_batch` in `inputs/src/pin.rs`).

**Test.** In `tests/faults/test_majorities.py`, the two that begin with `test_a_store_that_most_have_left`. In `tally.rs`,
`a_known_store_does_not_win_while_those_that_are_up_could_outvote_it`.

Three older tests demanded that two machines decide while half or more lack their mount. No machine can tell their scenes from this bug's, so they were replaced.

- `test_workers_that_restart_with_a_bad_mount_cost_only_time`, with three empty mounts of five, now demands a wait with its reason. Then one mount returns, and
  it demands the same answers as before. A new case, with two empty mounts, demands them with no help.
- `test_a_stray_file_in_a_mount_point_is_not_taken_for_a_stream` demands the reason of a missing mount, and the run's end once one more is there.
- The test that two machines take new files while the others lack their mount is gone. Another
  kept its check that what was seen outlasts a restart, until [that shortcut was removed](N-inputs-a-submission-believed-an-old-store.md).

**Cost.** While half of the machines or more are up and lack their mount, or cannot read it, a stream waits and a submission is refused. Both say why.
Before, two machines on the right store went on. Draining the others ends the wait. Inputs that are pinned already are still read by any two machines.

**Attempts that failed.** None.
