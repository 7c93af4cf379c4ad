# H1: One stalled disk hangs the next epoch

**State:** open. **Against:** P24, P44, P70.

**How it showed.** One worker's disk stops returning from fsync. Saving goes on without it, but the run's next epoch
never gets going. Five workers on five machines run a loop with a carried table. The disk of one worker that is not the
coordinator stalls, as tests/faults/test_disks.py makes it do. The run goes on saving on the other four. Then the epoch
ends, here by `baton pause` and `baton resume`; a death, a replan or a move of shards does the same. From then on the
run says `running`, with no reason, and saves nothing for as long as that disk stalls, although four healthy machines
have all of its checkpoint. The same happens without a carried table if the stalled worker is the coordinator and holds
the head. The control is the same pause and resume before the disk stalls. All settings are the default ones. For the
same cause, `baton why` never returns if the first worker that it asks has the stalled disk.

**Cause.** `LocalStore::put` (store/src/local_store.rs) holds the file's turn while it waits for the fsync, and
`try_get` waits for that turn. `Store::get` (store/src/search.rs) awaits the worker's own disk before it asks anyone
else, with no hedge and no time limit. `Head::carried_readers` gives each file of carried rows to its writer, and
`checkpoint_of` runs on the coordinator. Nothing ends an epoch that makes no progress while its heartbeats are answered.
The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-stalled-disk-hangs-the-next-epoch.py`, which is expected to fail:
`scripts/known-bugs H1`.
