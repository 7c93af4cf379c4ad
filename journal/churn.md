# A wide run among dying machines

Partly superseded: rules 4, 6 and 7 have given way to [standbys](standbys.md).

**Problem.** On [the day](a-day-on-a-fleet.md), a run on 400 workers had 27 epochs and saved nothing, and one death cost such a run about 10 s.
A machine holds 2% of the rows and a worker reads its share in 25 s, so the floor is half a second.

## What changed

The causes were read from the code and the fleets' logs. **On a fleet, 1 to 6 were timed only together,** and 7 and 8 came after that.

| | cause | rule now |
| --- | --- | --- |
| 1 | Lost splits went to the emptiest workers, so all waited for a stand-in. | They go to whoever has least to read, among those with room. |
| 2 | A machine had 168 splits, so most of 392 heirs had none, and one was busy for 2.5 s. | They are halved, up to three times. After two short epochs all unread ones are, as only a whole split outlasts an epoch. Pieces of a CSV file are not. |
| 3 | For one empty worker, every replicated table was sent to all again: 5 GiB and 2 to 5 s. | It copies them from a peer. |
| 4 | When workers returned, loaded rows were taken from their holders and read again. A few more workers meant new shards. | A recovery prices reading against the iterations that are left, and allows up to twice an even share if that fits. It keeps the layout unless it can grow by a quarter. |
| 5 | With seven splits each, no thief had room for one. | A thief may always take one beyond its share. A worker is given a quarter at once, and asks ahead only if it has no spare lane. |
| 6 | A rolling restart was a death every two seconds. | On SIGTERM a worker takes no new work, and stays for 8 s. |
| 7 | On a busy fleet the copy of 3 still took 1 to 3.5 s, of epochs that lasted 8.7 s. | A run takes no newcomer until a sixteenth of its workers is gone, and chunks are up to 16 MiB. A stopping worker waits until a wide epoch is 25 s old, so an upgrade of 50 machines can take 20 minutes. |
| 8 | After a silent cut, 2.3 s passed before the next epoch. | The first successor keeps calling the coordinator, and asks that machine's other workers while it waits. By arithmetic that gains 0.5 s. A busy host showed nothing: 2.2 and 1.7 s, against 1.9 and 2.3. |

With 1 to 6 on 400 workers, a run saved 1.83 s after its coordinator's machine was killed, and 4.6 s after it was frozen. An earlier fleet had taken 5.2 and 6.2 s.
Warm `calibrate` had its slowest worker busy for 4.1 s and the median for 2.2, against 6.5 and 2.3. Each is one run, and the fleets' machines differ.

## On one host

`bench/churn.py --machines 12 --warm --every 8` kills and restarts two of 24 workers every 8 s. A slow store makes a share take about 20 s. The host was very busy, and each figure is one run.

| | seconds of 96 without a save | the longest gap |
| --- | --- | --- |
| 43077cf6 | 64 | 14.5 |
| now | 56 | 6.6 |
| with the rule [below](#what-is-left), which is not in the product | 42 | 7.9 |

**With a death every 6 s, all three stopped saving** after the first or second. That is near what this store could give.

Two changes showed alone. An earlier workflow was planned with all its rows replicated: each death cost it 2.2 to 4.2 s before, and under 0.5 s with 3.
With one of 16 workers behind a store three times as slow, the first version was saved after 11.7 s, against 15.0 before 5. That worker kept 0.46 of an even share, against 0.61.

## Two releases at once

A worker that had made another plan was left out after two epochs, one worker at a time. Now the coordinator asks all. With 12 workers of each release, a run took 2 epochs in place of 25.
That was checked by hand, and has no test. A coordinator of 43077cf6 still takes 25.

## What is left

- **A very long run still insists on even shares,** as its iterations seem to repay any reading. Once the survivors have an eighth more, only the empty workers read. We had not foreseen that.
  [This patch](churn-epoch-life.patch) counts only the iterations that an epoch is likely to see, and evens the shares after a calm minute. It has not been through the simulator.
- A lost *shard* still makes every worker scan its columns again.
- To copy a stopping machine's rows to its heirs was not built. By arithmetic that is 6 to 12 GB from one machine, and in an upgrade the new workers need the rows anyway.
- An iteration of `calibrate` costs each worker about 9 ms whatever its rows, which is half of all work at 3 billion claims on 400 workers. A profile of 64 workers was flat: small batches, relays and lanes' set-up.
