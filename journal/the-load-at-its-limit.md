# The load: fresh pages, packets and cache misses

## The problem, and the limit

Cold `calibrate` on 10 billion synthetic claims and 400 workers (50 machines of 8 cores, mostly Zen 3) loaded for 17.9 s. `baton explain` charged
285 ns a claim to the fetch of `policies`. But that is wall time on a compute thread, so it includes page faults, and whatever else took the core.
A profile of one machine gave these seconds for each worker and its 25 million claims.

| what | seconds | the limit, by arithmetic |
| --- | --- | --- |
| clearing fresh pages, 1.1 GB | 4.6 | 2.9, for the 720 MB that are kept now |
| computing: about 1.8 to make the rows, 0.8 in random loads, 0.5 to sort keys, and a long tail | 6.0 | about 2 |
| the network thread, its sockets, and the machine's tunnel | 4.2 | about 1, with full packets |
| idle: 1.4 s before the first claim was read, and the tail | 2.3 | 0 |
| taken by the host | 1.0 | |

**The earlier limit of 4.6 s was wrong in both directions.** It was the time charged to making the rows, over half of which is the first touch of the pages that keep them. And it
left out the pages of the joined columns, and the network.

**A fresh page costs what the host takes to back it.** On a virtual machine of this kind, touching 1 GiB of huge pages took 2.2 to 3.1 s, and of small pages that the guest had just freed 0.7 s.
One load on one host had 29% of its samples in clearing pages, and the same load minutes before had 2.5 s of kernel time in place of 17.8. Huge pages were in use already, and
the allocator gives nothing back during a load. So only fewer bytes help.

**The 58 GiB are no waste.** Each claim needs the 37 bits of its policy, and 11 for its key. A machine's claims meet under a fifth of the policies, so asking once for a whole machine would save a tenth.
The waste was in the packets: 6.7 million messages crossed in 7.2 million, and each also took two hops over loopback.

## What changed

Figures are from one busy host with Zen 5, held to AVX2, and are of processor time unless they say otherwise.

| change | its own gain |
| --- | --- |
| **Messages through gateways linger** before the loop (`runtime/executor/linger.rs`), and a window's requests all leave at once, where 64 did | 48 workers on 6 cores: 51,000 writes in place of 68,000 to 72,000; for the shuffle of `rings`, 41,000 in place of 48,000 |
| **Ids that count up are kept without their slots** (`columns/column/counting.rs`) | 7.1 of the 36 bytes that a claim keeps at full size. With ids of 4 bytes, a worker's peak fell from 771 to 737 MiB for 10 million claims, and from 460 to 431 for 6.7 million from Parquet |
| **Values of a large table are asked for ahead** (`columns/simd/ahead.rs`); a claim has three such loads | in a small program, with 64 rows ahead, 10 to 13 ns a load became 3.5 to 5.7. With 16 it was 5 to 10. The loop of `rings` needed the same, and its code now serves both |
| **A stage decodes splits while its tables are on their way** (`runtime/executor/head_start.rs`) | at most the 1.4 s; not measured alone, as a host with more workers than cores has no idle time |
| A fetch puts its answers in the order of their keys, where each key has one row | three passes over a window, and 4 bytes a row; not measured alone. Those functions had 0.2 s on the fleet |
| **The same synthetic rows, faster without AVX-512.** This moves the limit, and gains nothing for files | 47 ns a claim became 30; with AVX-512, 13 stayed 13 |

All together, 28 workflows on 5 million claims and 4 workers took 0.998 of their processor time (`bench/against`, three turns, equal digests). Six were 5 to 9% slower; five of those were timed again with nine turns, and
took 0.96 to 1.01. So nothing shows at that size. TPC was not timed.

## On a fleet

These are 3747defe against 0.2.0, on another fleet: 24 machines with AVX-512, 192 workers and 4.8 billion claims. Each figure is one run, and the digests were equal. The hosts took up to 43% of some machines,
and the old build may have met fresher memory, so the gain is uncertain. The faster making of rows has no part in it.

| before the loop | old | new | busy seconds: old | new | packets until the first save: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| `calibrate` | 16.8 s | 10.6 s | 1,685 | 1,106 | 1.69 million | 1.16 million |
| `logistic`, after it | 6.0 s | 4.5 s | 595 | 561 | | |
| `rings`, after that | 12.8 s | 13.5 s | 1,078 | 1,247 | 1.65 million | 1.33 million |

In the new load of `calibrate`, 28% of all cores' time was idle, while the hosts took 30 to 43% of the last machines. Every window needs an answer from every worker, so all probably go at the pace of the slowest holder.
**`rings` gained nothing.** Its lanes waited less for credit, 517 s against 704, but sending took 546 busy seconds against 408. The loads that ask ahead lead its profile, with 8% of all cores. There is no profile of the old build there,
so whether asking ahead pays on those processors is open.

## Why lingering has this rule

A message waits only while its worker has a job of that run before the loop, so an idle worker delays nothing, and no message waits for another. It waits for at most a 64th of the epoch's age, up to 32 ms,
so a short load loses little over its six hops. By arithmetic, a link between two machines then collects about a packet of 60 KB. Credit allows a worker 20 MiB for each round trip, which is still 100 MB/s.

**One host cannot model this.** With eight workers to a core, each is off its core for so long that the old build already put three messages in a write. And a wait in real time is an eighth of what it is on a fleet,
so we slowed the workers' clock eight times to count the writes above. Without that, the packets fell by only a tenth.

## Not built

- **Sending a policy as its packed word,** without Rice coding. By the profile that saves about 12 ns a claim, but it adds a byte to each, over three hops.
- **Asking without sorting.** Keys would take 22 bits in place of 11, and a hot key would go to its holder once for each row.
- **Smaller windows.** About 90 MB of a worker's peak are temporary, and later columns reuse what earlier windows have freed. Smaller ones would send more messages.
- **Words of 8 bits for `providers`,** by dropping the bit that says that a key is present. With the prefetch, a table of half the size gained 1 to 2 ns.
- **Not caching the columns that the prepared table drops** would save 6 bytes a claim, or about 0.6 s. The next workflow would then read them from the source again.

## What stands in the way

- **The pages of what is kept:** 29 bytes a claim. Narrower columns need integers of 3 bytes, or of bits, in every kernel.
- **A shuffle's pieces.** `rings` sends 6,400 shards a piece in each of 8 waves. Its second shuffle has only 18 rows in a piece, and takes 172 s to send and 165 s to receive on the fleet, which is 8 µs for each piece at each end.
  One piece for each worker, cut into shards by the receiver, would be a sixteenth as many. That changes what a wave keeps, and was not tried.
- In that load 6% of all cores cleared small pages, so its workers had probably come near their budgets and turned frugal. We guessed that earlier runs' caches were why. On one host, `rings` after two other loads took no longer than on fresh workers, so that is not shown.
