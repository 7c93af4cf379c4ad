# N: `status --follow` and Python's `wait` give up if they begin during an outage

**State:** fixed. **Against:** P29, P36.

**How it showed.** In the scene `tiny` of [the check of 48ad35cb](../checking-the-promises.md#commit-48ad35cb), Python's `follow` began just as every worker
was being stopped. After 3.5 s it raised a `BatonError`, `no worker is running`. The workers were back 5 s later, and the run went on. No row is lost or wrong.
The build of 149804f does the same.

**Cause.** `wait` and `follow` run `baton status RUN --follow`. That reads its first status as a command that does not follow would
(`status` in crates/cli/src/commands/status.rs). So it gives up after `--timeout`, or after 3 s if nothing listens. Only once it has a status does it wait for ever.
`state --follow` and `results --follow` wait from the start.

**Fix.** With `--follow`, the first read is repeated for as long as its error is an outage, and the command says why it waits.

**Test.** `tests/test_python.py::test_a_wait_that_begins_in_an_outage_outlasts_it`, which fails without the fix.

**Cost.** With a wrong address it now waits, as the other followers do.

**Attempts that failed.** The first loop had no pause, and spun with `--timeout 0`. See `test_a_follower_of_the_status_does_not_spin_in_an_outage`.
