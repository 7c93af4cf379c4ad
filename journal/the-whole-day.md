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

Fleet L had commit b7da5495, and hosts that took as much as K's. [The main job gained](where-the-time-goes.md#at-the-end-of-the-round). Alone, no run over all claims moved its rows, and all were faster than on K. Those are two fleets, so only the larger differences count.

| alone, in seconds | K | L |
| --- | --- | --- |
| `calibrate`: cold; with most of its columns on disk; warm | 110; 50; 93 | 90; 39; **18** |
| `logistic`: cold; warm | 83; 56 | 56; 41 |
| `rings` | 274 | 174 |

**The day missed every aim again.** With 34 s of thought it offered 78%; we had worked out 70% by taking each repeated job as warm. All 1,000 runs were submitted, and it was stopped after 850 s. The upgrade was to the same build, and reached 15 machines.
**No answer was wrong.** Each was compared with a run alone, which for the jobs that were not timed was fleet K's, by the earlier build. [Each run is kept](../bench/results/fifty-machines/day-l.jsonl).

| | ended | median | 99th percentile | aim |
| --- | --- | --- | --- | --- |
| small, against their time alone | all 850 | 5.3 | 52 | 3 |
| medium | 105 of 140 | 21 | never; 64 of those that ended | 3 |
| over all claims | **0 of 10, and none saved a version** | | | 6 |
| queries | all 955 | 0.53 s | 24 s | 1 s |

| what the mends did | K | L |
| --- | --- | --- |
| medium runs at work at once; their width | about 40; 110 | about 12; 48 |
| failed writes to the catalog | 214 in 328 s | 4 in 850 s |
| epochs in which `rings` reached its loop | none | 5 of 20, and none saved a version |
| the workers' busy share | 36% | **28%** |

So the catalog is out of trouble, and the collapse has become a queue. But the medium runs that ended did worse than before: 17 times in the median, against 7.9 on a shorter day that left more of them open.

## What stands in the way

**The fleet waits for its store, and admission counts only processors and memory.** At the end 17 of the 22 runs at work said that they got no answer from the store in time, and kept their places while 23 queued. In a sample of 8 s most machines used two of their eight cores, and none waited for its disk or lacked memory.
In another, the store's server on a machine that lost 59% to its host had 580 connections, where most had about 200. Every large read meets such a server. A store with machines of its own may not do this, but nothing in Baton would notice if it did.

1. **A giant reads for longer than the fleet is calm.** Alone it loads for 40 to 70 s, and a machine dies every 60. `calibrate` went through 16 epochs, on 288 to 384 workers. Each after the first began with 1,100 to 4,300 splits left to read, and the last with as many as any.
   One death should cost about 80, so **something throws finished splits away, and we do not know what.** By its eighth epoch it had fetched 1.8 times the table. Other giants taking its memory is a guess.
2. **We made that worse.** A giant that still prepared after 100 s [let the next begin](widths-under-load.md#a-giant-that-gets-nowhere). The 40 s before the second began, while `rings` had little left to read, were the day's best: small runs took 2.0 times their time alone.
   Reads had timed out before that too. In the end four giants read at once, and none got through. There was no day without that rule to compare with, but it gained nothing, so it is taken out. The older rule, which stops waiting for a giant after 300 s, has the same fault and stays.
3. **Narrowing trades the processor for the store.** A medium run on 48 workers shares no tables with one on 110, and its 12 places are fixed, however idle the fleet. We expected them to take 20 s each. They ran for 26 to 137 s, in the medians of each 40 s.
4. **`rings` needs about a minute without a fault:** 14 to 50 s to prepare again, and then a first version that costs six.

What we would do next, in this order. None is built, and only a fleet can judge them:

- Find what undoes a giant's reading between epochs.
- Admit by what a run waits for: one giant reads at a time, and a run that waits for the store holds no place among the wide ones.
- Keep an epoch's first version, and its caches of keys, across epochs.
- Play the day with the store on machines of its own, to tell Baton's part from the test's.
