# The whole day on 400 workers

## The question

[The last day](where-the-time-goes.md#the-day-on-that-fleet) was cut short, and came before the changes to standbys, admission and placement. Do its runs over all claims end now, and where do its slowest runs spend their time?
One host cannot say: there the kernel shares out the processor, the network is memory, and a run over all claims lasts seconds where a machine dies every minute. The target names 50 machines, so the day is played on 50, before and after the mends that it leads to.

## Before the mends

Fleet K was like [the earlier ones](where-the-time-goes.md#the-method), with commit 5dbb115f, but its hosts took more: 0.7 of a machine's 8 cores in the median, and up to 4. [Each run is kept](../bench/results/fifty-machines/day-k.jsonl).

**Even alone, the runs over all claims were slow.** Five of the six moved rows away from slow machines, and at least three of those did it by reading the store again, for 12 to 25 s, while their loops crawled.

| alone, in seconds | |
| --- | --- |
| `calibrate`: cold; with most of its columns on disk; warm | 110; 50; **93** |
| `logistic`: cold; warm | 83; 56 |
| `rings` | **274**, against 151 on fleet I, before its exchanges went by machine |
| over 200 million claims | 5 to 24 |

The run of 50 s was the only one without a move. During the move of the warm one a worker fell silent, and the catalog had no quorum for most of 40 s.

**The day collapsed, and was stopped after 328 s and 665 runs. No answer was wrong.** We had kept the analysts' 30 s of thought, which on this slower fleet offered more than it could do. Yet its machines were busy for only 4.3 of 8 cores.

| | ended | those that did, against their time alone: median; 99th percentile |
| --- | --- | --- |
| small | 532 of 560 | 6.1; 54 |
| medium | 46 of 100 | 7.9; 22 |
| over all claims | 0 of 5 | `rings` saved nothing, and the others never left the queue |
| queries | 577 | 0.8 s; 9.6 s |

- **Nothing held the medium runs back.** About 40 ran at once, each on 110 workers and 14 machines. So each death and each restart took an epoch from a quarter of them, and what they then read again slowed the rest.
- **A restart took 20 to 64 s,** so the upgrade reached five machines in four minutes.
- **The catalog shared that fate.** One member was on a machine that lost half of its time to its host. When another restarted, the two that were left lost their quorum, and it took 30 s to rebuild. In the last minute all three were up, and still came and went.
  We took no readings of etcd, so whether its disk, its processor or the network was short is not known.

## After the mends

The questions for the second fleet: what have [shares of a ranking](top-k-by-shares.md), silent empty exchanges and dearer moves done to the main job, in turns with b5b3acb8?
And with [narrower medium runs](widths-under-load.md) and [a floor for giants](giants-under-churn.md), does a day that offers 70% come to its end? The real loss of power needs only five small machines, which are borrowed apart.
