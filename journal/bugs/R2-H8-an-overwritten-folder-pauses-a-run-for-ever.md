# H8: a folder whose files were all replaced under new names pauses a run for ever, as a missing mount

**State:** open. **Found by:** the round's opening check of stalls.

**How it showed.** With one of four files replaced the run failed, as it should. With all four it stayed `paused`, asking whether
the folder was mounted.

**Cause.** `Probe::check` takes a folder without any of the run's files for a missing mount, even if it has others, and
`unreadable::note` retries without a bound.

**Fix.** None has been tried. It should fail once most reference machines see other files there, which needs care for stale
mounts.

**Test.** `scripts/known-bugs H8` runs `tests/known_bugs/overwritten_folder.py`, which is expected to fail.
