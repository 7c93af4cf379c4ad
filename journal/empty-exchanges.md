# Exchanges that are empty or tiny

## The problem

On 400 workers a version of warm `calibrate` took 92 ms, of which the mean worker was busy for 33, and [56,000 packets crossed the fleet](where-the-time-goes.md#what-stands-in-the-way).
We had put each exchange's wait down to a turn of the slowest worker's thread. **That was wrong.** Two of the empty exchanges have no job on any thread, and took 124 and 105 ms like the others.

The same record has how late each `Open` came, which no compute thread touches either.

| late by, in ms | half | 90% | 99% | 99.9% |
| --- | --- | --- | --- | --- |
| `calibrate`, 400 workers; another run | 3.0; 2.2 | 13; 30 | 121; 127 | 239; 246 |
| `logistic`, 400 workers | 0.9 | 6 | 31 | 95 |
| `calibrate`, 50 workers of 8 threads | 1.2 | 7 | 23 | 92 |

The late workers are whole machines or halves of one, with the same delay, and not always those that their hosts take most from. So a machine's network stalls, and more often the more packets it has.
An exchange waits for the worst of 400, which is about 0.1 s. That counts twice. The state's round took 275 ms for three versions, and a whole version 1.06 s for the eleven that may be unfinished. Each alone gives the pace.

**Where the packets came from.** A row of the grid has 20 workers on 2.5 machines. These are the messages between machines in a version, by arithmetic. With an acknowledgement each they make 41,000, and the counters show 42,000.

| | messages |
| --- | --- |
| the ranking's exchange, through all columns | 12,400 |
| six exchanges through one column, of which three are empty | 5,200 |
| seven edges to the coordinator, two broadcasts from it, `Open`, `Checkpoint` and the sink | 3,100 |

The other 14,000 are the start's, spread over 100 versions. An edge took all columns until it had once arrived, and by then eleven versions were open. **1.5 of the run's 5.7 million packets** were sent before its first save.

**The limit** is one message up and one down for each worker and each exchange that has rows.

## What changed

- **Silent edges.** The empty exchanges are a fallback's, which begins by matching its rows with a broadcast table that is empty. Every worker has that table, so each knows that no other has rows there, nor in the stages that only those feed.
  The stage runs no lane, and each receiver passes the markers of those channels itself. The same goes for an edge to the coordinator on which only the coordinator can have rows. A sender that has sent a row on such an edge stops its process.
- **The edges of a stage share their relays.** They close at the same moment, so their markers leave in one packet. Each had its own column, to share the work. Two hashed edges still do, as their relays hold rows for many receivers.
- **The first versions take a quarter of the columns,** and not all.

`calibrate` with a shortlist of 5, which has the fleet's plan, on 192 million claims and 64 workers of one host. These are TCP segments in a network of their own, on a warm cluster. Each figure is one run, and all had one digest.

| | a run of 12 versions | each further version |
| --- | --- | --- |
| none of the three | 130,000 | 7,720 |
| silent edges alone | 77,000 | 5,150 |
| shared relays alone | 122,000 | 6,610 |
| a narrow start alone | 96,000 | 7,650 |
| all | 58,000 | 4,690 |

In three turns of one partly optimized build with switches, a version took 7,720, 7,410 and 7,660 packets without the changes, and 4,690, 4,450 and 4,830 with them.
Its processor time was 1,100, 1,060 and 1,190 ms against 800, 880 and 1,030. The host had four busy threads for each core, and the single changes' times were lost in that noise. The optimized build before sent 6,850 packets, in one run.

In the fleet's plan three exchanges between all workers, one within machines and one to the coordinator drop out of a version's chain. They had taken about 350 of its 1,060 ms. **No fleet has timed this.**

| option | why not |
| --- | --- |
| A flag in `Open` that says which edges will be empty | The coordinator does not know yet, and a wrong guess would need a second round. |
| Silent edges without a grid too | There a channel carries every version, and a lost marker is noticed at once. Its workers are few. |
| A gate anywhere in a stage, or with computed keys | What comes before it may fail, so the lanes would have to run. No plan at hand needs it. |
| Few receivers for few rows | The markers cost as much as before, unless all know who the receivers are. That needs a new plan when the rows change. |
| Rows of the grid that are machines | `Open`, `Checkpoint` and edges to the coordinator would take 50 messages between machines and not 260, but an exchange 2,450 and not 870. It needs a second grid. Not built. |
| The state's stage before an older version's later stages | Those take 3 ms of a worker's 33. Not built. |

## What stands in the way

By the same arithmetic a version now has 15,700 messages, and 4,200 once the ranking's exchange is small enough for one column.
The state's round is untouched but for that lower load: an `Open`, the first stage on the slowest of 400 workers, and one edge to the coordinator. A third of it is the pace.
