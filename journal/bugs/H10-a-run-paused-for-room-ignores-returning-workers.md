# H10: A run that lacked room stays paused when its workers return

**State:** open. **Against:** P43, P46.

**How it showed.** A run pauses for lack of room when most of its workers die. They all come back, and it stays paused
for ever. A run saves versions on eight workers of 512 MiB. Six are killed, and the run rightly pauses with `too little
room`, as it does not fit the other two. The six are started again. The run never goes on, although the cluster is just
what it was. The control: `baton resume` makes it go on at once. All settings are the default ones.

**Cause.** `coordinate` (coordinator/src/coordinate.rs) calls `record.outgrow(&service.fleet.known(), ..)`, which notes
the memory of all listed members, the dead ones included, and not that of the workers which the epoch had.
`is_too_large_for` (protocol/src/record.rs) compares that with the same sum, so only a member with a new name, or more
memory, ends the pause. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-run-paused-for-room-ignores-returning-workers.py`, which is expected to fail:
`scripts/known-bugs H10`.
