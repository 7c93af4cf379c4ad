# N: A `baton run` that is killed now and then leaves its temporary folder

**State:** fixed. **Against:** P82.

**Found by.** An independent check of the promises.

**How it showed.** In a staged history of [the check of 48ad35cb](../checking-the-promises.md#commit-48ad35cb), `run` without `--cluster` got SIGHUP. Its nodes ended, but its
folder in `$TMPDIR` stayed. In 120 more tries with SIGHUP and SIGKILL, half of them on the build of 149804f, it happened once, on that build, and the folder was empty.

**Cause.** If the command cannot clear up, each node removes the folder and then exits (`attach` in cli/src/launch/parent.rs). Its other threads go on in between,
and a write makes the folders that it lacks (host/src/disk.rs). With that moment stretched to 0.3 s, 18 tries of 20 left a folder, most with saved files in it.

**Fix.** A node then executes `/bin/rm` in its own place, which ends its other threads first. On a host without that program, all is as before.

**Test.** `tests/faults/test_clearing_up.py` stretches that moment, and fails without the fix in most runs. It and the launcher's test of signals now wait
for the folder to go, since the harness cannot see a process in the middle of an `exec`.

**Cost.** None.

**Attempts that failed.** None.
