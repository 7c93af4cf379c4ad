# H6: A coordinator whose large packets vanished kept its run

**State:** fixed. **Against:** P24, P45.

**How it showed.** One machine of five lost every packet of over 1,300 bytes to and from the other workers, as after a wrong
MTU. If it was the coordinator, the run saved nothing for as long as the fault lasted, and blamed the healthy workers in turn.
If it was another worker, the run left it out after 40 s, but only for 30 s at a time.

**Cause.** Probes, heartbeats and health checks were all small, so the machine passed them. A connection that stuck was given
up after 20 s, and that was forgotten at once. And if only the replies stuck, it was never given up: each new socket's welcome
counted as progress.

**Fix.** The network layer now makes such a path look cut, and what handles cuts does the rest (`net/src/connection.rs`).

- The connection for small calls carries an echo of 9,000 bytes every 2 s while it is in use. Calls wait behind it.
- Once a connection to a peer has been given up as stuck, all calls to that peer begin with an echo, and are given up after
  2 s, until an echo comes back.
- A welcome is no progress if the peer has long had the oldest request.
- A health check gets 5 s at most, so a worker is left out of a new epoch before its connection is given up.

So the coordinator finds itself alone and steps down, and its successor leaves it out until large packets get through again.
The reason names the worker that turns out to be out of reach, and not the one that it has accused.

A coordinator could also keep a run that it cannot save if its own disk was full, and it reached only one other machine. Now a
worker that has failed to make a file durable for 5 to 10 s is replaced if others reach members that it does not
(`coordinator/src/obstacles.rs`, and the story `unreached_disks`).

**Test.** `tests/faults/test_half_dead.py::test_a_coordinator_whose_large_packets_vanish_is_replaced`, the simulator's story
`wrong_mtu`, and `a_peer_whose_large_replies_vanish_is_given_up_until_they_get_through_again` in `crates/net/tests`. The fault is
also among the random ones: `Fault::WrongMtu` in the simulator, `test_large_packets_vanish_at_random`, and the scenes' storms.
The run goes on after about 25 s.

**Cost.** A new kind of frame. 4.5 kB a second each way between a coordinator and each worker that it sends heartbeats to, and
one echo with a call that follows a pause. The effect on speed was not measured. A run whose messages are all small used not to
notice such a machine, and now spends an epoch on leaving it out. Each worker finds the fault for itself, so its first call to
that machine can take 20 s.

**Attempts that were not made.** Large datagrams would find the fault in 4 s, but are lost on sound networks that clamp TCP's
segments to a small MTU. Blaming the coordinator for its epochs would have moved the run, and taken the machine back as a worker.
