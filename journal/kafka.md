# Kafka as an input

Claims arrive on a topic, and a stream was only a numbered folder: someone had to write the files, and that writer's timing decided the batches.
Three things had to be chosen: the client, who finds the end of a batch, and where that is recorded.

## The client

| option | for | against |
| --- | --- | --- |
| `rskafka` 0.6 | Rust and rustls; fetches a range of offsets | It asks for `read_committed`, but does not use the answer's list of aborted transactions, so it returns their records. |
| `kafka-protocol` 0.19 | only the messages, so no waste | Leaders, retries, SCRAM and aborted transactions would all be ours to write. |
| **`rdkafka` 0.40** | librdkafka has all of that, and operators know its properties | C, and OpenSSL beside rustls. It allocates for each record, and fetches beyond what is wanted. |

OpenSSL and zlib are linked statically, so the binary still needs no system library. `rdkafka`'s own consumer needs a group, has no topic ids, and drops the offset from
the event for a partition's end. That offset matters: if all that is stable has been aborted, and the marker lies behind another open transaction, nothing else
says that the reader is through. So `kafka/native.rs` calls librdkafka's consumer of single partitions, in about 200 lines. The library's buffers are bounded by its settings, and are not charged to a run.

## Finding a cut

| option | cost | trouble |
| --- | --- | --- |
| Ask the brokers' index of times | a round trip a batch | It gives the first such record of the whole log, so one that is dated years ahead spoils every later answer. It knows nothing of transactions, and pins no contents. |
| Workers read until they meet the end, and report it | one fetch | A version's work would be known only after it has run, and the next could not begin before. |
| **The coordinator reads every record** | a second fetch, and a hash | One machine's network bounds the rate. |

The last is what pinning does for files. It gives each slice a count and a digest, so a reader finds out a compaction, a truncated log or another topic by the contents alone.
The coordinator parses no JSON; workers do that, a partition each.

For records that have not been cut there is no digest, so there are three other checks. The topic's id is asked for after each cut, which also finds new partitions. An offset out of range is an error.
A cut with a gap in its offsets asks whether the topic is compacted. As that may have been switched off again, [each offset of the gap must belong to a transaction](bugs/R2-N-kafka-a-compaction-during-a-pause-lost-records.md).

An independent check found a hole in the first design. A broker lost the end of a log while the run was paused, and producers wrote past the old end. The run went on at its offset, and never read three records.
Digests covered each slice, but nothing tied a slice to the one before. Now each names the last record before it, and every reader and every new cutter begins there: it must find that record, unless it has expired, and no other.
Leader epochs would not do, as a restored disk repeats them.

A partition is never taken to be idle because nothing arrives. After the grace the brokers are asked for its high watermark, and it is read up to there. So a broker that is down, or an open transaction, delays a cut, and does not move it.

## False dates

This was the first rule. [A later one](kafka-starts-and-dates.md) has replaced it.

Kafka does not keep when a record came, unless the topic has `message.timestamp.type=LogAppendTime`, which allows no false date. Take a run that is down from 10:00 to 13:00,
and a record dated 12:00. The topic has the same bytes whether it was sent at 12:00 or at 10:00, and so it has with any records behind it, as those may be late. So only two of these can hold:

1. A true date is never a reject.
2. A live run rejects a date that is hours ahead, so that it does not hold back its partition.
3. No outage changes what is a reject.

| without | the rule | the harm |
| --- | --- | --- |
| 1 | judge by the batch's end, or by the records behind | After a pause, a quiet hour or a late record makes rejects of sound ones, or fails the run. |
| 2 | reject only what was ahead at the submission | One record that is dated years ahead stops its partition, in silence. |
| **3** | **judge by the batch's end, but spare a date that has come** | After a long outage a false date counts as true, and those behind it are in its batch. |

Only the last leaves sound topics alone, and keeps no record waiting for over an hour.

## Recording it

A folder's batch is written to the run's record before its version opens, so that a failure cannot decide which contents of a replaced batch are read. Doing that for cuts would put a write to the catalog before every
iteration, and a slice for each partition and unsaved version into a record that must stay small. It is not needed: no client has seen anything of an unsaved version, and a second cut differs from the first only in
records that came after the grace. So a cut is saved in its version's segment, and the newest also in the head.

A fork gets a copy of its parent's cuts, and cuts for itself beyond those. A replay takes them from the segments. If the very segment is lost, it cuts anew, and the digest of the run's history says whether that gave
the same batches; if not, the run waits for a copy.

The table of rejects is a second stream over the same cuts. That takes no new operator, and costs another fetch and parse.

## A change of leader

With three brokers, a killed leader stalled a run for 12 s and a frozen one for 22 to 36 s, and even an orderly change ended the epoch. The floor is the brokers' own election, which by default waits out a session of 9 s.
The rest had three causes. Errors that only say "ask again" were passed on. A frozen broker closes no connection, so the library would have waited 60 s before it looked for another leader. And each
reader's idle client found that out for itself, at 10 s and an epoch each.

A leader that is only cut off [goes on answering](bugs/R2-N-kafka-a-deposed-leader-hid-records.md), so no offset rests on one broker's word.

Now such errors are retried for 15 s, leaders are looked up twice a second, and a client that was idle for 5 s is not used again. A question's first attempt has 5 s, and later ones 0.5 s.
Short attempts alone would never hear a slow broker, and long ones would outlast the election. Each of these is one fault, with brokers' default timeouts. No epoch ended, and the count of records was right.

| the leader is | the brokers named another after | the run saved again after |
| --- | --- | --- |
| killed | 7.6, 8.5, 9.8 s | 8.0, 8.8, 10.0 s |
| frozen | 9.2, 8.4, 9.5 s | 9.2, 8.7, 10.3 s |
| stopped in order | 0.1 s | no pause |

## What it costs

`bench/live.py` sends 200,000 claims a second, of about 200 bytes and with uneven providers and regions, to 8 partitions. Four workers of two threads score them against a carried history, with `every: 250ms`, and deliver 1% to PostgreSQL.
The workers, three etcd members, the broker, the database and four producers all shared 8 cores of a 32-core host whose load was about 90. Each column is one run. Times end when a query sees the batch's rows.

| | 60 s | 60 s, `--rejects` | 120 s, `--kill-every 60 --codec lz4` |
| --- | --- | --- | --- |
| from a batch's cut: median, 99th percentile, most | 112, 184, 202 ms | 89, 162, 248 ms | 93, 731, 1,754 ms |
| from its end by the clock | 279, 544, 614 ms | 226, 385, 451 ms | 257, 911, 1,888 ms |
| the most that a producer was behind | 922 ms | 58 ms | 280 ms |
| a second run over the whole topic, from its submission | 819,000 claims/s | 1,089,000 | 991,000 |
| its workers' processor time for a claim | 3.25 µs | 5.03 µs | 3.65 µs |

In each, the count and two sums of the ids were those of the claims sent, and a fork over the same cuts gave the same rows. The loss of the coordinator delayed a batch to 0.5 s, and that of the sink writer to 1.9 s.

Catching up missed its aim of a million in two runs of three, with only three to four cores busy. Whether the host's other work or the cutter's one thread held it back was not found out.

Those runs pinned records by xxh3, which the test of weak hashes rightly refused: files are pinned by BLAKE3, and now records are too. One run of 60 s with that, on 8 cores of an idle host, took 68, 108 and 328 ms from a cut.
It caught up at 792,000 claims a second, and 5.19 µs a claim.

A profile then gave the cutter a fifth of that, on one thread, which bounds the rate near a million. It now cuts the partitions of a large batch on up to four threads. These are three turns of `--seconds 30` on 8 cores
of a machine that ran nothing else. In the last, its host withheld 27 s of processor time, against under 3 s in the others.

| | one thread | four, and the changes for leaders |
| --- | --- | --- |
| catching up, in claims a second | 818,000; 876,000; 876,000 | 984,000; 1,022,000; 742,000 |
| from a batch's end by the clock: median | 218; 221; 222 ms | 121; 130; 178 ms |
| from its cut: 99th percentile | 134; 129; 112 ms | 106; 233; 313 ms |

Under six cores are busy. BLAKE3 takes about a fifth of the processor time, and JSON and librdkafka's handling of single records most of the rest. Hashing a whole slice at once would spare most of that fifth.
It was not built: saved cuts have today's digests, so both kinds would have to stay.

Delivery had to change for this. It looked for new versions every 200 ms, and now waits for a run's next one: at 100,000 claims a second, in a less optimized build, the median from a cut fell from 214 to 81 ms (one run each).
A standby also no longer waits out the 3 s lease of a process that is known to be dead. One kill before and one after that change both cost 1.9 s, so its gain is not shown; in those short runs the victim was back after 2 s.
