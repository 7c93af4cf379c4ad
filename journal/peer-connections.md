# Connections: noticing silence without heartbeats

Workers talk to each other over TCP. This entry is about the failure detector on those connections: how a worker notices
that a peer has stopped answering, without every pair of workers exchanging heartbeats.

What happens after 0.5 s of silence has since been replaced: see [slow-is-not-dead.md](slow-is-not-dead.md).

## The problem

Recovery starts when a failure is noticed, so that must be quick. But heartbeats between all pairs of 1,000 workers are
millions of packets a second, on machines where packets are the scarce thing. And a worker that is wrongly taken for
dead costs a whole recovery.

| option | verdict |
| --- | --- |
| heartbeats on every connection | quadratic, even when idle |
| TCP keepalive or `TCP_USER_TIMEOUT` | the kernel of a paused process goes on acknowledging |
| a timeout on each call | too short for a large checkpoint on a slow disk, or too long for a vote |
| **a heartbeat, owed only while something is outstanding** | chosen; the others were not built |

The end that accepted acknowledges the bytes that it has read, at most every 250 ms, and keeps doing so while it works on
a request. The end that dialled gives up after 1.5 s without progress. A burst of 500 messages and then an idle hour cost
two packets (`a_burst_takes_one_packet_and_one_acknowledgement_and_idling_takes_none`). The price is that a peer which
falls silent is not noticed by anybody who is not sending to it. In a large fleet the 1.5 s grows: see
[mesh-or-grid.md](mesh-or-grid.md).

Silence is counted in ticks, and a tick that comes late starts the count again. So a node that was itself paused does not
wake up and blame everybody. The test for that found a plain timeout left in the wait for the hello, which did just that.
The 20 s for a connection that is stuck although its peer answers probes do not start again. They used to, and a coordinator
that was stopped for under a second every few seconds then kept a run that it could not save for all the 90 s of a test.
A node that never has 1.5 s without such a stop still gives up no silent peer.

## What a hop costs

`cargo bench -p baton-net`, two runs on a busy machine (load average 53 and 174, on 32 cores):

| | |
| --- | --- |
| a call on loopback, there and back | median 11 µs, 99th percentile 24 µs |
| an empty job, to a compute thread and back | median 4 µs, 99th percentile 7 to 8 µs |
| a link, messages of 64 bytes | 2.5 to 2.7 million a second |
| a link, messages of 64 KiB | 1,270 MB/s |
| a link, messages of 128 MiB | 150 to 550 MB/s |

I had expected that compute threads would have to spin to wake quickly. At 4 µs there is little to win, so they sleep.
Very large messages are slower, probably from fresh memory for a buffer that grows as the bytes arrive. That has not
been profiled.
