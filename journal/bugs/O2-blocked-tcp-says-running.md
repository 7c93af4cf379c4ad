# O2: With only TCP blocked, a run said `running` for 40 s

**State:** fixed. **Against:** P41.

**How it showed.** A firewall blocked TCP between all machines, and let UDP through. Nothing could be saved, and the status said
`running`, with no reason, for 40 s.

**Cause.** A connection whose peer answers probes gets 20 s, so that congestion ends no epoch. The health checks for the next
epoch got as long again. Nothing was said meanwhile.

**Fix.** The 20 s stay, but after 4.5 s each worker tells Loop End which of its connections are stuck
(`runtime/src/executor/hindrance.rs`). If nothing has been saved for 3 s either, the run is shown as paused, with both ends of
the connection in its reason. A health check gets 5 s at most.

**Test.** `tests/faults/test_half_dead.py::test_a_run_says_so_while_its_connections_are_still_waited_for`, where the reason came
after 5 s; and the simulator's story `wrong_mtu`, which demands a pause from 10 s on.

A client that asks again and again may hear of it only after 9 s. Each status shows the record as it was when it was asked for, and
waits 2 s for witnesses. Those that were asked for from 5.1 s on had the reason.

**Cost.** A new message between workers. In heavy congestion a run may show this pause for a moment, without losing its epoch.
