# What a version waits for on a fleet

## The question

On 50 machines a calm `logistic` kept its threads busy for 34 to 38% of its loop, and even the slowest worker was busy for only 56% of it. Totals cannot say why. It may be that

1. one machine stays slow, and then moving its rows is enough;
2. the slowest machine changes from version to version, and then work must move without rows; or
3. the markers' own round is slow, and then neither helps.

One host cannot answer this, as it lacks the machines' hosts and their network. The smallest fleet that can has enough machines for one to be slow at any time, and enough workers for the grid: 16 machines of 8 cores.

## The record

Each worker now keeps, for its 32 newest versions, when the `Open` came, when the `Checkpoint` left, and how busy its threads were (`meter/timeline.rs`). `explain` shows that, and `bench/fleet --record` collects it.
Nothing is sent for it until someone asks. The clocks are the workers' own, so an `Open` counts as late by what it took beyond the quickest one to that worker. The catalog keeps no timelines: 400 workers' would take 400 kB for each run.

The fleet had 3.2 billion synthetic claims, the embedded catalog, and commit 9d262430. Its hosts took from 5 to 69% of the time for which the machines wanted their cores, 21% at the median and then 30%. Round trips took at least 2 ms.
Each row is one run, the cold one and then the warm one, and all runs of a workflow had one digest. `bench/timeline.py` plays the designs on the record. It takes time to be in proportion to rows, and moves to be free, so its last four columns are bounds. All are means, in ms.

| workers | workflow | an iteration | busiest worker | mean worker | last `Open` late by | shares follow the last ten iterations | 25% of rows have second holders | 50% | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 of 8 threads | `logistic` | 244; 222 | 214; 194 | 141; 138 | 3; 5 | 163; 157 | 161; 146 | 136; 135 | 136; 135 |
| | `calibrate` | 141; 105 | 95; 72 | 44; 34 | 15; 14 | 58; 43 | 71; 54 | 48; 36 | 37; 30 |
| | `rings` | 1,930 | 1,058 | 476 | 18 | 651 | 793 | 547 | 428 |
| 128 of one | `logistic` | 266; 290 | 239; 261 | 140; 152 | 24; 23 | 203; 234 | 179; 195 | 137; 145 | 135; 144 |
| | `calibrate` | 91; 81 | 96; 86 | 35; 27 | 33; 34 | 83; 62 | 72; 64 | 48; 43 | 27; 24 |
| | `rings` | 1,428 | 715 | 447 | 76 | 647 | 536 | 431 | 431 |

`calibrate` has three versions in flight, so an iteration can take less than its busiest worker.

## What it says

- **The markers' round is not the cost.** `logistic` has one version in flight, and all that is not its busiest worker is 28 ms, or 10 to 13%. The median `Open` is at most 4 ms late. The last is late because its worker has no core just then.
- **With eight threads a worker, most of the slowness stays.** Shares that follow speed would take `logistic`'s busiest worker to 0.76 to 0.81, and second holders to 0.64 to 0.70. The best fixed shares do about as well as trailing ones (170 and 159 ms), so there is no gain in moving often.
- **With one thread a worker, it wanders.** A host takes single cores for a moment, which eight threads on one queue even out and eight processes do not. Moving rows gives only 0.85 to 0.90, and second holders for half of the rows 0.56.
- **Half of the rows is enough** for `logistic` in both shapes. A quarter gives about half of the gain with one thread a worker.
- **`rings` waits for its exchange.** Half of an iteration is not even its busiest worker's time.

So moving rows alone does not do as well, and work has to move within a version. Since workers of one machine differ as much as machines do, a holder on the same machine would get much of the gain, though not that for a death.

## A second question

One host shows that exchanges by machine send a fifth of the bytes, at the same processor time. Only a network can say what that is worth. And a standby has met only processes on one host, where a newcomer takes its cores from the loop.
So on the same size of fleet: what does a steady iteration of `rings` take with and without that rule, and what does a restart every 8 s cost, in turns with b5b3acb8?

The fleet had 128 workers of one thread, 3.2 billion claims, and commit c1e549df. Its hosts took 5 to 36% while b5b3acb8 ran. Each figure is **one run**, in seconds, and the builds ran one after the other: new, old, new.
A restart is SIGTERM to one machine every 8 s, with SIGKILL 7 s later. Each build gave one digest for a workflow, and the same as the other but for `logistic`, whose constants are now exact.

| | b5b3acb8 | new | new, without exchanges by machine |
| --- | --- | --- | --- |
| an iteration of `rings` | 1.25 | 0.72; 0.80 | 1.45 |
| an iteration of `logistic` | 0.238; 0.226 | 0.217; 0.223 | |
| `calibrate`: cold; warm | 15.8; 6.3 | 16.8; 6.5 | |
| 150 iterations of `logistic`: calm; with restarts | 37.8; 50.2 | 36.1; **55.0** | |
| the longest pause between its saves, with restarts | 3.5 | **11.7** | |
| 40 iterations of `rings`: calm; with eight restarts | about 67; 11 versions in 100 s | 45.1; 90.0 | |

- **Exchanges by machine halve an iteration of `rings`,** though one host showed no gain in processor time.
- **The standby saves `rings`, and made `logistic` worse.** A machine's rows took 5.5 s to copy when they arrived at all, of the 7 s that it had. The log has two epochs that ended by a kill during the copy, and one with only 96 workers.
  So the loop paid for the copy and for the loss. b5b3acb8 reads the rows from their source, on all workers, and paused for 3.5 s at most. A standby must choose the quicker of the two, and keep what it has copied. This fleet's network is tunnels, and its source synthetic, which both favour reading.
- **Moving rows off slow workers gained nothing.** The calm `logistic` had five epochs, and the same pace as with one. The first record predicted little more.
- **`logistic` and `calibrate` are no faster on a fleet.** They wait for their slowest core, as before.
