# Where a run begins in a topic, and what a date may decide

## The problem

Dates decided three things: a record's batch, whether it was before the run's start, and whether it was a reject. The last two gave five bugs in a row, each from the fix before it
([A1](bugs/R2-A1-records-dated-ahead-vanished.md), [A20](bugs/R2-A20-an-outage-decided-what-was-rejected.md) and their followers). An independent check then found two more, with no fault of the brokers:

- One record dated 20 minutes ahead held back its partition. A run of 6 s finished with 1 of 22 records, and no word. The guard began at an hour, where Kafka 4 refuses such dates by itself.
- Three late records were rows of a steady run, and missing from one that was paused across its `from`. Each epoch searched for the start anew, until version 1 was saved.

## The options

| rule | for | against |
| --- | --- | --- |
| Cut by counts of offsets | needs only the log | It stops at the first quiet partition. |
| Cut by the clock alone | no date matters | Any outage merges batches, a backlog is one batch, and `$iteration` is no longer a clock. |
| Move the limit from an hour to a minute | one constant | More sound records become rejects, and an outage still decides which. |
| **Fix the start as offsets, and let dates only end batches** | No record's fate depends on time. | A future `from` goes. An outage may still move an early or late record to another batch. |

The last cost is in every rule that goes on beside an idle partition: a record that came in time and one that came late leave the same log.

## The start

`kafka/start.rs` resolves `from` once, at the submission. That deleted the search by a batch 0, the slices that had old records to skip, and their feature level.

- **The brokers' index is not enough.** It also finds aborted records, and the markers of transactions, which are dated by the clock. For yesterday's records that were sent today in transactions, any time leads to the first marker.
  So the index gives only a bound, and the committed records are read from there. An open transaction ends that search, as the submission should not wait for it. Older records behind it are then rows.
- **The pin has a landmark** for each partition: the last record before the start. Without it, a broker that lost the end of its log would give new records offsets below a start at `now`, and they would be passed over.
- **`earliest` and offsets need a time for their batches.** With the submission's, a month's backlog would be one batch. They count from the oldest date among the first records.
  If that is false, as 1970, a run goes through empty batches, and its lag shows that.
- **A fork must not resolve its parent's `from` again.** With `--refresh`, `now` would leave a gap, and `earliest` would read all twice. An unchanged `from` stands for the parent's timetable, and the fork goes on after its cut.

## The end of a batch

A date ends no batch if it is over a minute ahead of the clock, or of the next record. The second covers a false date that has come by the time that it is read. Only the next record counts:
if any later one did, a single very late record would put all before it into one batch. So two false dates in a row vouch for each other, once they have come. A finite run may then end before the records behind them, and says which offsets it has read.

The cutter holds each record until it has seen the next. The first draft waited for that or for the grace, which would have held a batch for all of a long `grace` although its end was there.
It now asks the brokers whether the record is the last. That is one more question for a batch, and only if nothing has come behind its end.

Cuts of the earlier release need no translation. A fork takes only the end and the last landmark from the cut that it goes on from.
