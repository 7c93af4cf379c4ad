# Slow is not dead: failure detection, resumed connections and pacing

A run's attempt, called an epoch, ends when one of its workers fails. This entry is about telling a failed worker from
one whose connection is only slow.

## The problem

At commit 05b55ff, three cold runs of `calibrate` on 10 billion claims and about 320 workers took 29, 9 and 23 epochs. Of the 36
epochs that ended early in the first two, 32 ended with "... is silent", about a worker that was alive. A worker gave up on a
peer as soon as one connection to it had made no progress for a time, and there are 100,000 such connections. TCP waits 0.2 s
after a lost packet, and twice as long after each further loss in a row, so a few losses look like a death.

The storm is cheap to reproduce. `tests/faults/test_congestion.py` puts 8 workers in network namespaces, on links of 20 Mbit/s
that lose 15% of their packets. In 15 s the engine of 700f9a2 lost 3 epochs, and 4 with TLS. With connections that are reset now
and then it lost 35. The simulator's story `congestion` has the same losses, with TCP's doubling timer.

## Failure detection

A connection that makes no progress for 0.5 s now only makes its peer a suspect. The suspect is pinged with UDP datagrams,
eight times a second. Datagrams wait for no retransmission timer, and for no rows in a socket's buffer. From 0.75 s on, three
workers on third machines are asked to ping it too, and to say when they last had any bytes from it.

| what the worker learns | verdict |
| --- | --- |
| The suspect answers, by datagram or on any connection. | It is only slow. |
| One of those three has tried, and no one has heard from the suspect. | It has failed, after 1.5 s. If this worker has had a false suspicion in the last 10 s, after 2.25 s. |
| One of them hears the suspect, or none of them answers. | The fault is on the way, or at this worker. After 4 s the two count as cut off from each other. |

This is the probing of SWIM (Das, Gupta and Motivala, 2002), with the negative answers and the local health of Lifeguard
(arXiv 1707.00788). I did not use a library such as `foca` or `chitchat`, and did not measure one. Most of what those do is to
spread a membership list by gossip, which the catalog has here, and they probe members at random all the time. Baton needs the
verdict on the one peer that a connection is waiting for, also when only that pair is cut off. A healthy cluster sends no
datagram, and a worker probes at most 16 suspects in a tick, however large the fleet is.

A secured cluster has no key that all machines share, and a probe is needed just when no handshake gets through. So each
datagram is signed with the machine's key, and carries its certificate.

The timeout no longer grows with the worker group. These other timeouts could also end an epoch, or did harm in a slow network:

| timeout | before | now |
| --- | --- | --- |
| A coordinator does not answer, and has not written its record. | replaced after 1.2 s | replaced on the detector's verdict but no sooner than that, or else after 5 s |
| A worker gets no heartbeats. | leaves the epoch after 5 s | asks the coordinator first, and stays if the epoch goes on |
| A worker misses heartbeats for a moment. | reads the catalog when its turn comes | does so only if it still misses them |
| A coordinator asks eight bystanders whether it is itself cut off. | the first eight, mostly on one machine | one on each of eight machines |

Calls have no timeout of their own, so starting an epoch and saving follow the detector. A coordinator that cannot write to the
catalog for 5 s is still replaced.

**What an independent check found.** On 8 machines of 8 workers, every machine was cut from all others. Runs took 14 to 15 s to
say that they were paused, where 10 are allowed. The bound of 16 suspects in a tick had become a queue: each had to wait for its own
pings, so the time grew with the fleet. Now, if none of the suspects that were pinged has answered in all that time, they stand for
the others. The same check destroyed sockets with `ss -K`, and each time an epoch ended, because only some errors led to a new
socket. Now any error of a socket that has worked does.

## Resuming a connection, or a new epoch

Each direction of a connection is a numbered stream of bytes, which its sender keeps until they are acknowledged. A socket that
is reset, or that is stuck for 1.5 s while pings come back at once, is replaced. The two ends tell each other how far they have
read, and go on from there. The rival keeps the new detector, but ends the epoch in those cases (`LINKS_RIVAL=new-epoch`).
Commit d803d41 has this rival and the next one (`LINKS_RIVAL=per-machine`), and 403d9ac keeps the winners.

All figures below are single runs of `bench/fleet calibrate` on 10 virtual machines of 8 cores, whose traffic goes through tunnels
that use those cores. With 320 workers there are four to a core. Runs of the same claims and iterations gave the same digest. The binary
was older than those two commits in other ways: it had no cache of columns, and did not skip settled rows.

| 320 workers, 1 billion claims, 6 iterations, with `BATON_DISABLED_RULES=fetch-by-key` | seconds | epochs |
| --- | --- | --- |
| resuming | 16.3 | 1 |
| a new epoch | not finished after 50 | over 18 |

Resuming was kept. The comparison is harder on the rival than it should be, because its last epochs ended with "its epoch is
over". That pointed to a bug, which is now fixed: a prepared table remembered that an ending epoch had been stopped while indexing it,
and gave that error to every later epoch. I did not measure the rival again. But the bug needs an epoch to end for another reason first,
and on a like run each machine replaced between 26 and 1,558 stuck sockets, each of which would have ended one.

## A link for each pair of workers, or of machines

Workers are separate processes, so one link for a pair of machines needs a gateway on each: a worker that passes on the messages
of its neighbours. A message then takes up to three hops, and is copied at each. I expected that to lose, and it won.

| workers, claims, iterations | links between | seconds | first saved version | an iteration | packets, in millions | epochs |
| --- | --- | --- | --- | --- | --- | --- |
| 320, 1 billion, 6 | workers | 23.0 | 22.1 s | 205 ms | 6.96 | 2 |
| | machines | 11.8 | 11.0 s | 145 ms | 0.35 | 1 |
| 320, 32 million, 100 | workers | 10.2 | 3.4 s | 70 ms | 4.43 | 1 |
| | machines | 7.7 | 1.4 s | 64 ms | 0.74 | 1 |
| 80, 1 billion, 30 | workers | 11.3 | 7.8 s | 113 ms | 0.83 | 1 |
| | machines | 10.7 | 7.1 s | 120 ms | 0.35 | 1 |
| 80, 8 million, 100 | workers | 1.87 | 0.53 s | 13 ms | 0.32 | 1 |
| | machines | 1.84 | 0.46 s | 13 ms | 0.14 | 1 |

With links between workers, each machine of the first row had 21,000 sockets and replaced about 4,000 stuck ones, and one epoch
was lost to a live worker in spite of the new detector. With gateways a machine had 2,500 sockets, and none stuck. Gateways are
used wherever the grid is, which is from 48 workers on. Calls still go directly. After these runs I spared the coordinator the
role of gateway, and gave a pair of machines several links where there are few machines with many workers. Neither was timed.

## Pacing, and TCP's timers

A worker now has at most 2 MiB of large messages in the network for each compute thread, and its links take turns. A small message
goes ahead of the large ones of other channels. I had guessed that queues overflow with bytes. On these machines they overflow with
packets: the tunnel's queue holds 2,000, and it dropped as many as 54,000 on one machine with a budget of only 256 KiB. That run was no
faster (23.1 s against 21.1 s, before gateways). So it was the gateways that ended the congestion, and I have not measured what
the pacer adds to them.

Linux waits at least 200 ms before it sends a lone lost packet again, and a second for a lost SYN. Sockets now ask for 40 ms, and a
second socket is dialled after 200 ms. With 0.5% loss and 20 ms of jitter, 30 warm iterations on 320 workers took 5.5 s with the shorter
timer and 6.6 s without, before gateways. With everything above:

| 320 workers | a sound network | 0.5% loss and 20 ms of jitter | epochs lost |
| --- | --- | --- | --- |
| 1 billion claims, 6 iterations | 11.8 s | 13.4 s | 0 |
| 32 million claims, 100 iterations | 7.7 s | 9.7 s | 0 |

When all 32 workers of one machine were frozen in the loop, the next epoch, of 288 workers, began 2.8 s later. That was
before gateways.

## A worker that only another has lost

A coordinator gave a worker that was reported lost 50 ms to answer, so that a recovery does not wait for the dead twice. A busy worker behind a partial partition missed that. It then counted as dead,
and a run of seven does not grow by one for a machine that was down. A longer wait for all would slow every recovery from a freeze. So a worker is no suspect if it has answered the coordinator within
the last second, which no silent one has. The story `busy_pair` failed in 7 of 8 seeds before, and in none of 40 after. In a grid the coordinator calls only the hubs, so the others still get 50 ms.
