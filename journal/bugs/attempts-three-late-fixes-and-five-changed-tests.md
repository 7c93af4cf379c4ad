# What an independent check found in three late fixes and five changed tests

## The fixes

| fix | what it assumes | what was tried | result |
| --- | --- | --- | --- |
| [At most 256 versions ahead](N-protocol-a-large-in-flight-runs-further-ahead.md) | No version needs a later one to be open. | Six workflows with `in_flight` from 257 to 1,024, each with a chain of states and a carried table. One had `until`, one a stream, one an error in iteration 500, and one fewer iterations than that. All workers were killed in each, two were paused, and three were computed again after losing every copy. | It held. None hung, and the output was that of 66be8e8. All six were run again with eager new plans, of which there were seven, with the same result. |
| [Linear planning](N-submission-the-hosts-load-decides-on-a-long-chain.md) | A threshold moves only if a join with keys is below it, by way of nodes that vary. | 400 random chains of thresholds, joins of six kinds, projections, aggregates and unions. | It held. `explain` gave the text of 66be8e8 for all, and the 40 that were run agreed with DuckDB. |
| [A full etcd ends a call](N-catalog-a-dead-member-hid-that-etcd-is-full.md) | Callers rest between attempts, and take a refused write to be in doubt. | etcd's writes were counted under its alarm. The three places that tell a refusal from another failure were read. | **[A coordinator spun](N-catalog-a-full-etcd-made-coordinators-spin.md)**, which is fixed. No wrong belief about a write was found: the error is the one that came after 5 s before. |

## The changed tests

These were read.

| change | verdict |
| --- | --- |
| The simulator's check of a failed run's files (19010f09) | It demands less, and as much of what is promised. It excuses only carried rows and next states of which no copy is left. No order resumes a failed run, and no client reads those. A worker that removes one too early is still caught. |
| The S3 server (f4adbc19) | As strict. No assertion or limit has changed, and the server gives the same bytes. |
| A fleet is founded first (9f1cca8a) | As strict. No assertion or limit has changed. Faults no longer fall into a founding by chance, and no test that uses a fleet aims at that. |
| Listing a live folder (8a39839b) | As strict. The patterns match the same files, hidden ones too. |
| Waiting out a pause for disks (8a39839b) | As strict about the outcome, its reason and the time limit. Looser in one way: a passing pause with `a checkpoint needs` failed these tests if a poll met it, and now does not. They cannot tell whether a disk had really stalled. A pause that lasts still fails them. |
| The staged history of P76, changed in a copy | As strict about P76, which counts from what is saved. It allows 256 where it allowed 259, but from the last commit, which is later than the watermark. So it passes records that the original fails. It takes that commit from the coordinator's trace, which is written after the catalog has it. Its `in_flight` is 3, so it would not show the bug above. |
