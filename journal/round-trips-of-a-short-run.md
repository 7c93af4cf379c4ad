# The round trips of a short run

**Problem.** On [the day on 400 workers](where-the-time-goes.md#the-day-on-that-fleet) a small run took 1.1 s to submit, was queued for 0.7 s and ran for 2.6 s. Its loop is on one machine, and takes about 0.6 s alone.
What it lost did not grow with its iterations.

## Where the time goes

Five machines were network namespaces on one host, with four workers each and three members of etcd. A bulk stream into each kept a queue of 12 ms in front of it. That gave the fleet's picture without any other run:
a warm `ledger` of 0.3 s took 2.1 s. **So a run is about 70 round trips in a row.** These are counted from the code.

| | round trips |
| --- | --- |
| a read of a key in etcd: to a member, its leader, and a quorum | 2 or 3 |
| a write, or a read of a range: that, and then the same again for [a second member's word](damaged-catalogs.md) | 5 |
| creating a key: a look at the member comes first | 8 |
| having a write confirmed: a call, half of the batch before, a read, the mirrors and a write | 12 to 18 |

A run needs a creation, a claim, a commit and one confirmation, and a few calls: about 40. But each commit first waited until the one before it was confirmed, and the last commit waited for both.
A design with one durable write at each end would need about six.

Submitting one day of three Delta tables with 2,000 days took 0.29 s on a worker that had not seen them, with a store 20 ms away, and 0.08 s when repeated. It made five requests in a row, and planned the workflow before and after pruning.
And **its submission had 1.5 MB,** nearly all for the 6,000 files that it does not read. That was sent to two machines before the run was accepted, and fetched by the coordinator.

## The changes

| change | what it gains alone |
| --- | --- |
| When the loop ends, the saver stops waiting for a confirmation, and its last commit stands for the one that was held up. A run that has met an obstacle pauses as before. | Most of the next table's `running`. |
| The second member is first asked for what it has, without a word to its leader. If that is the write's own revision, nothing else can have put it there. Any other answer is followed by the full read. | One or two round trips of each write: `submitting` and `queued` there. |
| Pruned files are stored compressed, and a submission of up to 256 KiB goes to its coordinator with the offer. | That submission has under 64 KiB, as its names are regular. Names with UUIDs would leave more. On one host `queued` fell from 35-88 ms to 18-28. |
| A dry run that finds a filter on a partitioned input makes no plans. The one after the pruning does. | A quarter of a new submission's processor time: 0.60, 0.52 and 0.45 s became 0.46, 0.36 and 0.31, in builds that are only lightly optimized. A repeated one takes 0.02 s more, for compressing. |
| Objects are pinned while the footers for the guesses are read. | One request of five. |

A warm `ledger` over 300,000 synthetic claims in those namespaces, in seconds. Each figure is the median of three runs, and the builds took turns on a very busy host. They have other changes too.

| | submitting | queued | running | from its end to the last row | in all |
| --- | --- | --- | --- | --- | --- |
| 5dbb115f | 0.62, 0.71 | 0.33, 0.32 | 1.27, 1.32 | 0.51, 0.59 | 2.25, 2.49 |
| now | 0.52, 0.55, 0.47 | 0.27, 0.29, 0.23 | 0.81, 0.81, 0.72 | 0.56, 0.41, 0.45 | **1.79, 1.64, 1.54** |

Submitting overlaps the next two. **No fleet has shown this.**

## What stands in the way

- **The last confirmation,** which is over a quarter of what is left, and the creation's eight round trips. To create, admit and claim in one write would save about ten more.
- **Workers do not share what they have read of a log.** A cold one still fetches it, and four footers. Asking a peer costs a round trip too, so that would gain mostly when the store is slow.
- A run over all 2,000 days asks for the ETags of 6,000 objects, which takes 2 to 4 s.
- [Tiny runs](a-rush-of-tiny-runs.md) are bound by processor time, of which this saves next to nothing. 200 a second is still missed.

**Wrong guess.** Asking etcd's leader first seemed to save a third of each call. But the second member is then always a follower, and it saves a third of one round trip.
