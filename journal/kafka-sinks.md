# Kafka topics as sinks

**Problem.** Baton read Kafka, but a flagged claim could only leave through a table. The rule of delivery needs a mark that moves by compare-and-set in the rows' own commit, and Kafka has no such operation.

## The fence

A run has one transactional id for each connection. `InitProducerId` ends the last transaction with that id and refuses every earlier producer. A mark that is read after that cannot move until this producer
is fenced in turn, so reading it is as good as a compare-and-set. The producer is kept for the next version, with the mark that it has committed.

One reading is not enough. A group's coordinator that is cut off from the controller goes on giving old offsets. So a new producer reads the mark once more, from the broker that has just taken its own offset.
`tests/kafka/test_sink_coordinators.py` has such a broker.

An independent check found two more ways to a duplicate, both by reading. Neither was brought about.

- Brokers before 4.0 apply a committed offset on a thread of their own, after they have confirmed the transaction's end. So the first reading now asks for a stable offset.
- A request to commit does not say which transaction it is for. One that was sent again may arrive late, and commit a part of the same producer's next version. Such a producer is no longer kept.

## Where the mark is

| option | |
| --- | --- |
| the topic's last message | Retention removes it, and every partition would have to be searched. |
| a compacted topic for marks | It never expires, and one reader serves all runs. But it must be created, and one frozen transaction hides all later marks from a reader of committed messages. Not built. |
| **a group's offset, with the receipts as its metadata** | Chosen. It needs no topic, and Kafka's own tools can show and set it. |

| Kafka's default | what follows |
| --- | --- |
| `offsets.retention.minutes`: 7 days from the last commit, for a group without members | A mark is committed again each hour. One that is gone is lost, and delivery waits. |
| A topic's offsets go with it. | The same. |
| `offset.metadata.max.bytes`: 4,096 | About 45 earlier receipts are kept. A restore from before those, with `retain`, waits for a person. |
| `transaction.max.timeout.ms`: 15 minutes | That is the timeout, as a version cannot be split. Versions share a transaction only up to 16 MiB. |
| `transactional.id.expiration.ms`: 7 days | Nothing: no producer is kept for over 30 s without use, or after an error. |
| `max.message.bytes`: about 1 MB for a batch | The client has no limit of its own, so raising the topic's lets a waiting run go on. |

## What the tests found in librdkafka

- `send_offsets_to_transaction` never returned after a broker's restart. The library asks for a coordinator three times, and then waits for any connection to open or close, past its time limit.
  The call now has a thread of its own, and idle connections are closed so that this ends.
- All marks were first read by one client, with `ListConsumerGroupOffsets`. A worker died without a word while a new broker made its topic of offsets. There was no stack to look at, but the library's tracker has two
  open crashes in that call, for a coordinator that moves and for a request that goes on after its time. Each group now has a plain consumer. That costs a login for each, so a question about more than eight runs takes
  marks of up to ten minutes' age. The call was at first kept for the second reading, as only it shares the producer's idea of the coordinator.
  The library's source shows the crash: on `NOT_COORDINATOR`, `rd_kafka_handle_OffsetFetch` hands `rk_cgrp` to `rd_kafka_cgrp_op`, which follows it, and only a consumer with a group has one. The call is now gone.

  | another way to the second reading | |
  | --- | --- |
  | the same call from a consumer | It has its own cache of coordinators, and keeps the second crash. |
  | committing a nonce first | The group has room for one offset in a topic of one partition. |
  | interceptors, to learn who has answered | `rdkafka` cannot add them, and a consumer's coordinator has the id -1 there. |
  | **the library's log** | It names the broker that has answered the producer, and each that a new consumer has taken for the coordinator. They must be one. If its wording changes, nothing is committed, and every test fails. |

  A reader that was in steady use was also kept for ever, and so stayed with a deposed coordinator. It now lasts 30 s.
- A group shows an offset only some time after its commit has been answered. For that moment a new run's mark seemed lost.

## Rights

Whoever may use a connection may read its topics as inputs, so restricted rows go only to a connection that is as restricted. An operator who named brokers for reading has not agreed to writing: a secured cluster
needs `--allow-write kafka://...`. An open one does not, as for PostgreSQL.

## Speed

`bench/kafka_sink.py`: a million messages with a key, to six partitions. Two workers and the broker shared two cores of a very busy host, and the build was only partly optimized.
The plain producer is librdkafka from Python, with its messages ready-made, in one transaction.

| turn | from saved to delivered | plain producer |
| --- | --- | --- |
| 1, with a cold broker | 6.4 s | 3.9 s |
| 2 | 4.6 s | 3.6 s |
| 3 | 4.5 s | 2.1 s |
| under a profiler, beside tests | 9.1 s | 5.7 s |

So it takes 1.3 to 2.2 times as long, and the aim of half is missed. In the profile, making the JSON and its digest took 0.7 s of processor time, the workers' threads that hand it to the library 2.2 s,
and the library's own threads 2.9 s for both producers together. The library allocates and locks for each message, which `rd_kafka_produce_batch` would partly spare.
A transaction belongs to one producer, so the holders of the rows cannot send side by side as they do for Delta. A stream's latency was not timed.

With `rd_kafka_produce_batch`, in turns, on the same two cores. Each list is a cold broker and two warm turns, twice.

| | from saved to delivered | plain producer |
| --- | --- | --- |
| one message at a time | 5.5, 3.8, 3.7; 6.9, 3.2, 3.5 s | 2.5, 3.3, 1.6; 2.6, 2.5, 2.3 s |
| a piece at a time | 5.7, 3.2, 3.5; 6.4, 3.3, 3.3 s | 2.7, 2.3, 2.7; 2.4, 2.4, 3.0 s |

That is 6% on warm turns, which is within the noise: the guess that the calls were the cause was wrong. The plain producer is not charged for making JSON, for finding the mark or for warming the broker.

## Three brokers

An independent check ran a stream for 140 s against three brokers with replicated marks. It froze and killed coordinators, cut them off from the controller, and froze and killed writers: 18 faults.
All 469 versions were there once, and no worker died. Delivery had caught up within 3.2 s of each fault's end, but for 14 s after one broker's restart.

If the only broker that a connection names is a deposed coordinator, and stays cut off, delivery waited for as long: a new client asks it for the coordinator, and it names itself. One run stood so for over two minutes.

| option | |
| --- | --- |
| always begin at all brokers that were ever heard of | Each of a transaction's four clients might pick the bad one. And a name that is moved to another cluster would never be followed. |
| **after a failure, begin at the known brokers but one, each in turn** (`detours.rs`) | The named one is left out first, so it costs one timeout. After five minutes the names count again. |

A worker that has never reached a broker knows no others, so a connection should still name several.
With the named broker cut off, six versions, each by restarted workers, took 2.9, 56, 13, 30, 13 and 41 s before, and 14, 15, 4.4, 13, 3.0 and 12 s after, on a busy host. So a new client picks the bad broker only by chance, and the test's one version can also pass without detours.
