# Wide worker groups: a mesh, or a grid

The grid has since been given [bundles](small-exchanges.md) and [gateways](slow-is-not-dead.md#a-link-for-each-pair-of-workers-or-of-machines), and timeouts no longer grow with its size.

In each iteration, every channel between two workers carries markers that open and close the iteration, even if it
carries no rows. With hundreds of workers those small messages cost more than the work. This entry compares sending them
directly between all pairs (a mesh) with arranging the workers in rows and columns, and merging the markers on the way
(a grid).

**Problem.** In a mesh every channel sends its own markers, so an all-to-all edge costs each of n workers n packets a
version, and the coordinator talks to everyone. At 400 workers with almost no data the coordinator handled 1,400 packets an iteration.
With all-to-all edges each worker handled 3,800. On a machine whose network shares its one core, that is the iteration.

**Options.**

1. *The mesh*, which was there.
2. *Everything through a two-hop grid*, with credit hop by hop. Not built. It has the fewest connections, but the
   shuffle before the loop, half a gigabyte a worker, would cross the network twice.
3. *The planner chooses 1 or 2 for each edge.* Not built. It would rest on estimates, and with a hot key one edge has
   both full and empty channels.
4. *Each channel chooses, in each version* (0ba5170). It keeps its rows back until they pass 16 KiB, and then goes direct,
   as in the mesh. Otherwise rows and markers ride together through a relay, which merges those of a row of the grid. A
   merged marker says how many channels it stands for, so the receiver still counts to n. The coordinator talks to one hub in
   each row.

## Figures

`bench/wide iteration calibrate --claims 100k --workers N --routing mesh|grid [--strategy shuffle]`, with `in_flight` 1,
at 89e0f81. Packets are TCP segments with data, in and out, for one iteration. The host has 32 cores and was busy with
other work (load average 80 to 180), so trust the counts more than the times. Up to 64 workers, and for 400 in the
first table, a time is the median of three with its range; the others are single runs.

As the planner runs it, with three edges to the coordinator and none all-to-all in the loop. A worker that is no hub has 2 to 4
packets and 4 to 5 kB either way.

| workers | | ms an iteration | coordinator: packets | coordinator: kB | coordinator: ms of CPU |
| --- | --- | --- | --- | --- | --- |
| 16 | mesh | 6.1 (5.8 to 7.0) | 50 | 423 | 3.3 |
| | grid | 5.7 (5.4 to 6.2) | 24 | 367 | 2.5 |
| 64 | mesh | 12 (up to 19; one difference came out negative) | 200 | 616 | 5.4 |
| | grid | 14 (12 to 15) | 39 | 407 | 4.0 |
| 400 | mesh | 51 (40 to 55) | 1,397 | 1,985 | 24.5 |
| | grid | 24 (20 to 41) | 82 | 508 | 6.9 |
| 1,000 | mesh | not measured | | | |
| | grid | 45 | 102 | 565 | 12.8 |

With `--strategy shuffle`, which makes the loop's edges all-to-all. The last four columns are the median worker's.

| workers | | ms an iteration | coordinator: packets | packets | kB | ms of CPU | connections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | mesh | 15 (14 to 22) | 161 | 96 | 31 | 3.5 | 31 |
| | grid | 20 (17 to 22) | 73 | 44 | 24 | 2.9 | 16 |
| 64 | mesh | 99 (92 to 100) | 650 | 407 | 63 | 7.6 | 128 |
| | grid | 58 (50 to 58) | 150 | 92 | 27 | 4.0 | 33 |
| 400 | mesh | 894 | 6,457 | 3,847 | 292 | 46.5 | 800 |
| | grid | 224 | 407 | 280 | 36 | 7.6 | 81 |
| 1,000 | mesh | not run | | | | | |
| | grid | 419 | 615 | 377 | 43 | 9.4 | 128 |

From 400 on, these times are those of 32 cores doing the work of all the workers. The mesh at 1,000 took 11.5 s for a
first run of five iterations, against 2.9 s for the grid. Reading the counters of its sockets then took so long that the
measurement was stopped.

With rows to carry (`--claims 10m --workers 100 --iterations 10`, one run each) an iteration took 139 ms in the mesh and
52 ms in the grid, and the median worker had 573 packets against 115. Its bytes were the same, 210 kB, probably because
a broadcast crosses only once, and merged markers and partial top-ks at the relays make up for the rest.

**Chosen: both, with the grid from 48 workers on.** At 16 the grid halves the packets but is no faster, as each exchange
takes a second hop. At 64 it wins wherever an edge is all-to-all. The 48 is only a number between the two. The mesh costs
little code, since a direct channel in the grid is the mesh. `BATON_ROUTING` forces either, and `BATON_QUIET_BYTES` moves
the 16 KiB, which comes from arithmetic (50 MB/s, and 50 to 100 µs a packet) and not from these runs.

## What it took besides

- **A bound without credit.** Credit for a quiet channel would cost the very packets that were saved. So relayed rows
  take none. Instead at most `in_flight` + 2 versions are unfinished, and a channel's limit shrinks until all of them fit
  in an eighth of the memory for tables.
- **Less to send** (99766e8). Each worker sends its first 50 rows of each of 64 regions, so a region's owner got 50 rows
  from everyone. A relay now applies that partial top-k again. At 10m claims on 100 workers, 4.3 million of 8.3 million rows
  arrived; with full lists a receiver gets 50 rows from each relay. Partial aggregates are passed on as they are.
- **Work that is common is sent once a row** (89e0f81). Each worker's first `Open` had its own copy of the lists of all
  shards, which grows with the square of the worker group.
- **The timeout grows with the worker group.** Above 125 workers the 1.5 s that a peer may be silent grows in proportion: 4.8 s at
  400. One late packet on any of n² links would otherwise end the epoch. The price is that a machine which vanishes
  without closing its sockets is missed that much later. At first it grew with the fleet, and so small runs paid too.
  This has since been [replaced](slow-is-not-dead.md).

**What we had missed.** The coordinator still had 1,200 connections at 400 workers after `Stop` went through the hubs (b2dc52c).
Looking for them showed one worker sending a small table to all 400, 38 MB, because that table was one split. At 10
billion claims `providers` is 20 splits, and each of 20 machines would have sent over a gigabyte. An input that goes to
everyone is now cut into a piece for each worker (8a187ba).

**What is still linear.** The coordinator pings every candidate once when it picks a worker group. A bulk shuffle opens a connection
to every peer. And a worker cuts and encodes a piece of a hashed batch for each receiver; a profile at 200 workers was
flat, with the allocator first at 10%.

**Recovery is no slower.** 600 simulated seeds with the grid forced, and the same with the mesh: 328 recoveries in under
1 s with each; 20 and 18 of over 4 s; no seed failed.

## On real machines

One fleet of 64 one-core machines, at b44b8d8: `bench/fleet calibrate --claims N --workers W`, first with
`BATON_ROUTING=mesh` and then with `grid`. Milliseconds an iteration, three runs each, with the same digests. That fleet was
slow: an empty iteration had taken 8 ms on another.

| workers | 100,000 claims, `--in-flight 1`: mesh | grid | 2 million claims a worker: mesh | grid |
| --- | --- | --- | --- | --- |
| 16 | 13, 13, 13 | 14, 14, 14 | 106, 104, 107 | 86, 87, 87 |
| 32 | 31, 30, 27 | 25, 25, 24 | 120, 130, 146 | 152, 139, 146 |
| 64 | 61, 65, 46 | 33, 31, 28 | 220, 221, 313 | 151, 175, 160 |

Up to 32 neither wins throughout, and at 64 the grid does. So 48 stays.
