# An all-to-all exchange of a few rows

In an all-to-all exchange each worker sends every other the rows whose keys that one owns. This entry is about what that costs
when there are hundreds of workers and few rows, as in the loop of `calibrate` on a wide fleet.

## The problem

`bench/fleet calibrate --claims 32m --workers 320` on 10 machines of 8 cores took 142 ms an iteration, or 23 ms of processor time
on each worker. Scoring the claims was 3% of the busy time. I had expected packets and system calls to be the rest, but a profile put
only a quarter of the time in the kernel and the tunnels. The top was the allocator, and making and dropping columns. `baton explain` showed why: a worker
had 690 rows for one exchange, and cut them into about 290 batches. The grid merged those into few messages, but each batch was
still cut, encoded, decoded and fed to an operator by itself, at about 20 µs in all. Much of what `baton explain` calls
"setting up lanes" in the loop was that cost too.

## Options

1. *Make a batch cheaper.* Not built. The profile was flat, and the cost would still grow with the fleet.
2. *Have relays merge partial aggregates.* Not built. It helps only aggregates, and of the five exchanges here three carry other rows.
3. *Partition in two steps*, as the grid already routes. A lane with few rows leaves them in one batch for each relay, with a column
   that names each row's destination. This is called a bundle. A relay joins the bundles of its row, and cuts those by receiver. A
   worker then makes about 36 batches for an exchange, and not 320. This was built, in 8346ffd.

## Figures

| 320 workers, 32 million claims, 100 iterations | an iteration | processor time of all machines in the loop | bytes in the loop |
| --- | --- | --- | --- |
| a batch for each receiver | 142 ms | 880 s | 2.2 GB |
| bundles, and the packed wire form that came between the two runs | 68 ms | 363 s | 0.9 GB |
| bundles and [gateways](slow-is-not-dead.md) | 64 ms | 334 s | 0.9 GB |

These are single runs with the same digest, and with four workers to a core, on an engine that did not yet skip settled rows. What is left is about 10 ms of processor time for each
worker and iteration, in a flat profile.

## What it rests on

- Bundles take no credit. A bundle for one relay may have eight times the bytes of a quiet channel, and no receiver's share of it, going
  by rows, more than one quiet channel. Any other is cut into ordinary batches, so a hot key goes directly and with credit.
  `BATON_QUIET_BYTES=0` therefore switches bundles off.
- A receiver may get rows from a sender both directly and in a bundle. So the way from each relay counts as one more channel, and a
  version is closed only when that has closed too.
