# Exchanges by machine

**Problem.** `rings` took 6.5 ns of a core for a claim and an iteration on one host, and 208 ns of a reserved core on 50 machines of 8 cores with 10 billion claims: 5.3 s an iteration, at b5b3acb8.
Each of 392 lanes had links to 6.1 of the 10 million providers, and sent its own partial sum for each: 2.4 billion rows and 8.7 GiB an iteration. With one thread a worker, as many rows come the other way, as the answers to the keys that each worker asks for.
The aim was a fifth of that time.

## The floor

There are 7 billion links, a billion policies and 10 million providers. A value takes about 3 bytes, and its key nothing, as [fixed keys](fixed-keys.md) are sent once.

| the links are divided | rows between machines, in an iteration | verdict |
| --- | --- | --- |
| by policy, and each lane sends for itself | 2.4 billion out, and 0.5 or 2.4 billion in | as it was |
| by policy, and each machine sends once | 0.5 billion each way: 3 GB, or 60 MB a machine | chosen |
| by provider | about 6 billion sums by policy, and the busiest provider has 3% of the links | Not built. |
| in two dimensions, with 25 rows and 2 columns of machines | 0.5 billion for the providers, and a billion each way for the policies | Not built. It pays where both sides are of one size. Here one is a hundred times the other, and the best grid of 50 has one column. |
| by policy, and each policy lives with its commonest provider | a lane has 2.3 million providers, by Zipf's law | Not built. It needs a table of places in the stead of a hash, and gains only where the data has such homes. |
| by policy, and each worker is sent only the providers that it reads | 2.4 billion in | That is the join that asks. A machine reads all but a few. |

So the floor is 60 MB a machine. In processor time, a lane gathers 17.5 million values from 40 MB and adds as many to 49 MB, at 3 to 4 ns each, and merges 6.1 million sums at about 6 ns: 0.2 s.
No way of sending changes the first two.

## The design

Two more choices of the layout, which the cost model prices like any other (`optimizer/layout/machines.rs`). It is told how many workers share a machine.

- **A partial aggregate has three phases.** Its groups are hashed among the lanes of their machine, merged there into fewer states, and then sent as before. The lanes of one worker hand each other slices, so one mechanism serves 50 workers of 8 threads and 400 of one.
  Each lane takes whole destinations, so the second step has an eighth of the pieces, each larger than before.
- **A broadcast has two steps:** to one worker on each machine, and from there to its neighbours, unpacked.

Both are ordinary stages and edges. So markers, credit, recovery and fixed columns needed nothing new, and a machine may lose any of its workers.

| option | verdict |
| --- | --- |
| One table of sums for a worker, which its lanes add to | Not built. It needs atomic exact sums or locks, and does nothing for workers of one thread. |
| Gateways merge what they forward | Not built. They see encoded frames, each with credit of its own, and keep no numbering of keys. |
| Keeping all channels of such an edge, and only addressing the rows otherwise | Not built. Credit is divided by channels, so the 8 that have rows would get a fiftieth of it. |

The middle phase holds no trial of whether it pays, as the first does. Its first rows are often all of one lane, and so have no repeats.

## Figures

`bench/exchanges`, on three cores of a busy host, with the machines as labels. Each is one run, for an iteration after the first eight, and the digests were equal.
The data has the generator's distributions, with as many providers for a lane's claims as the fleet had or more: 300,000 for 32 million claims, and 1.2 million for 48.

| `rings`, 32 million claims, 64 workers on 8 machines | rows sent to any machine, as sums and as risks | MB between | MB within | s of CPU |
| --- | --- | --- | --- | --- |
| neither | 9.0 and 19.2 million | 124 | 10 | 1.77 |
| only the broadcast | 9.0 and 2.4 million | 72 | 72 | 1.84 |
| only the merge; the join asks | 2.4 and 9.0 million | 69 | 46 | 1.91 |
| both | 2.4 and 2.4 million | **23** | 109 | 1.67 |

On the same 64 workers, `hubs`, whose sums are of floats, went from 213 to 64 MB between machines, and from 6.4 to 5.3 s of CPU.
`referrals` on 10 million claims got **worse**: from 8.1 to 10.0 MB, and from 0.81 to 0.84 s. Why was not traced.

Where it is chosen on a narrow run, it does no harm:

| MB between machines; s of CPU | without | with |
| --- | --- | --- |
| `rings`, 48 million claims, 2 workers of 8 threads | 33.8; 0.86 | 16.5; 0.82 |
| `hubs`, 10 million, 4 of 4 | 3.2; 0.17 | 3.0; 0.16 |
| `ledger` | 12.4; 0.24 | 6.8; 0.20 |
| `percentile` | 0.8; 0.26 | 0.7; 0.20 |
| `quantiles` | 0.8; 0.34 | 0.8; 0.33 |

## Where the network is the limit

A [record of 16 machines](what-a-version-waits-for.md) showed that half of an iteration of `rings` was nobody's work. So `bench/slow-links` gives each of 8 workers a network namespace and a slow link. The credit was 2 MiB, to be as small a part of the rows as on a fleet.

A lane gives its groups receiver by receiver, and waited at each while 1 MiB of its edge was queued. So all senders waited for the same few receivers. Now all rows of a step are queued at once, and the lane waits before the last. It holds no more than before.
We expected that to gain most with many lanes, but those drift apart by themselves.

| s an iteration, 48 million claims; single runs | as it was | queued at once | merged by machine | both |
| --- | --- | --- | --- | --- |
| `rings`, 4 threads, 100 Mbit/s | 1.05 | 0.95 | 0.90 | 0.90 |
| `rings`, 8 threads, 40 Mbit/s | 2.24 | 2.22 | 1.80 | 1.76 |
| `hubs`, 1 thread, 100 Mbit/s | 6.11 | 4.73 | | |

## Left

- **None of this has been timed on a fleet, and a fifth of 5.3 s is not to be expected yet.** On 16 machines the busiest worker alone took about 1 s, and 60 MB a machine about 0.8 s more. 50 machines should now be near that.
- The exchange begins only when a lane has added all its rows. With the links in the order of their providers' destinations, it could run beside them.
- A frame with fixed columns could carry only its differences from an earlier version's. Those of a loop that converges pack into few bits.
- What goes by machine is not counted for a replan, and the cost model does not know that fixed keys are sent once.

## Wrong guesses

- **That sending was most of the processor time.** On one host it is about a fifth, and bytes within a machine cost there what others do. The rest is gathering and adding. So one host shows a fifth of the bytes and the same time, and only a fleet can tell what that is worth.
- That the planner would take the new ways when they were cheap. Its first plan sharded the links by provider, at 3.5 times the price of the best: see [dear plans](dear-plans.md).
