# O2: With only TCP blocked, a run says `running` for 40 s

**State:** open. **Against:** P41.

**How it showed.** If a firewall blocks TCP between all machines but lets UDP through, a run says `running`, with no
reason, for 40 s. No machine can send another a byte over TCP, so nothing can be saved. The status stays `running`, with
a null reason, for about 40 s. The control: with UDP blocked too, the run is paused with its reason within 10 s.

**Cause.** The datagrams say that the peers are alive, so each stuck connection gets its full 20 s
(crates/net/src/failure_detector/): first those of the epoch, and then the health checks of `gather`
(crates/coordinator/src/worker_group.rs). Nothing reports in the meantime that the run is waiting for a peer. (This is
in part a guess.) The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/promises/blocked-tcp-says-running.py`, which is expected to fail: `scripts/known-bugs O2`.
