# N: A `baton run` that is killed now and then leaves its temporary folder

**State:** open. **Against:** P82.

**How it showed.** In a staged history of [the check of 48ad35cb](../checking-the-promises.md#commit-48ad35cb), `run` without `--cluster` got SIGHUP. Its nodes ended, but its
folder in `$TMPDIR` stayed. In 120 more tries with SIGHUP and SIGKILL, half of them on the build of 149804f, it happened once, on that build, and the folder was empty.

**Cause.** If the command cannot clear up, each node removes the folder and then exits (`attach` in cli/src/launch/parent.rs). Its other threads go on in between,
and a write makes the folders that it lacks (host/src/disk.rs). With that moment stretched to 0.3 s, 18 tries of 20 left a folder, most with saved files in it.

**Fix.** None yet. A node could end its other threads first, by executing a small remover in its own place.

**Test.** `tests/faults/test_clearing_up.py` stretches that moment. It is expected to fail, and did in eight runs of ten.

**Attempts.** None. It was found after the last change to the engine.
