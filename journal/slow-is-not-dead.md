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
