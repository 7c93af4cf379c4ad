# H4: With all disks but one stalled, a run gives no reason

**State:** open. **Against:** P41, P44.

**How it showed.** With all disks but one stalled, nothing can be saved. The run does not pause, and gives no reason.
Three workers on three machines run a loop. The disks of two stop returning from fsync. No version is saved from then
on, and `baton status` says `running` with no reason, for as long as the stall lasts. The control: once the disks are
back, the run goes on, so it was the stall that held it. All settings are the default ones.

**Cause.** `Store::spread` (store/src/spread.rs) has no deadline. After a timeout it calls `give_up_waiting` and waits
again, and it reports `NotDurable` only once every member that it asked has answered. A call ends only when its peer
falls silent, and a worker with a stalled disk keeps acknowledging. So `Saver::make_durable` and `Executor::store` never
get an error to note as an obstacle, while `renew` keeps writing `running` to the record. The cause comes from reading
the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-run-whose-disks-stall-never-says-why.py`, which is expected to fail:
`scripts/known-bugs H4`.
