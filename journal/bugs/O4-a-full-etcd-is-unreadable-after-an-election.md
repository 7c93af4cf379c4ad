# O4: A full etcd is unreadable after an election

**State:** open. **Against:** P45.

**How it showed.** Once etcd is full, one restart of its leader makes the catalog unreadable, and hides the reason. Etcd
has raised its alarm for lack of space. (The test raises it through etcd's own API, in place of writing 8 GiB.) Finished
runs can still be read, and the status gives the true reason. Then the leader is restarted, so there is an election.
From then on nothing can be read, and the status says `no catalog quorum`, although two members never stopped. After 15
s the launchers give up the sound disk of one of those two, and rebuild the cluster from the other alone, which helps
nothing.

**Cause.** After each election no read is answered until a launcher has written a new stamp (`read_stamped` in
crates/catalog/src/etcd/incarnation.rs), and a full etcd refuses that write. `watch`
(crates/catalog/src/launcher/mod.rs) drops the error of `probe_and_stamp`, and reports that it has no quorum, so
`decide` comes to `Yield` and `Rebuild`. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/a-full-etcd-is-unreadable-after-an-election.py`, which is expected to fail:
`scripts/known-bugs O4`. Default settings. The control is the same alarm before the election.
