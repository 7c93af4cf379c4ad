# When a read of Kafka is given up

## The problem

A reader gave up after 15 s without a record. That ended the epoch, and the next fetched the whole batch again, so a batch that was slow once never ended. These are single runs, with three workers and a real broker. The new build was barely optimized, and its host very busy:

| one batch | limit | b5b3acb8 | with the probe below |
| --- | --- | --- | --- |
| 24 MB in 1 partition | a quota of 512 KiB/s | read in 110 s | 113 s, in one epoch |
| 24 MB in 8 partitions | the same | not read in 170 s, and five epochs | 138 s, in one epoch; 12 s of it are the submission, which reads each partition's start |
| 12 MB in 8 partitions | a link of 512 KiB/s | not read in 150 s, and five epochs | 57 s, in one epoch |

Each record is fetched twice, so the limits alone take 94 s, 94 s and 47 s. Under a quota, the readers share one allowance, and a broker answers those that are over it with no records. On the slow link, a fetch of 8 MiB takes longer than the 5 s that a request had.

## The options

| option | against |
| --- | --- |
| More patience | No figure is enough, and a worker that is cut off keeps its run for as long. |
| The library's notices of throttling | `rdkafka` does not pass them on, and they say nothing of a slow link. |
| Ask on another connection | It answers although the fetches' own is stuck. |
| **Ask the leader on the fetches' connection, without blocking** | two small requests a second for each reader that waits |

`kafka/silence.rs` asks where the partition ends. An answer that covers the wanted offsets renews the patience. That also covers an open transaction, whose own check is gone.
A fetch now has 30 s, and at most 4 MiB. The short timeout was what found a frozen leader's successor, so each probe also asks the other replicas about the topic.

That was measured by freezing the leader of a live run's partition, three times each, on the same busy host. The election took 6.2 to 6.7 s, and one record was sent after it.

| build | that record is saved, from the freeze | from its sending |
| --- | --- | --- |
| b5b3acb8 | 7.2, 7.1, 6.8 s | 0.4, 0.1, 0.4 s |
| the first probe after 500 ms | 8.8, 7.8, 7.7 s | 1.5, 0.9, 0.8 s |
| **after 100 ms** | 8.4, 7.4, 7.7 s | 0.3, 0.4, 0.5 s |

The first two ran side by side, and the third later, beside tests. No run ended its epoch. The first table's figures are from before this change.

## A probe waits out the quota too

With 15 s for an answer to the probe, the test of the second row above failed once in the gate. The wrong guess was that a probe is answered within one throttle.
A broker sends its empty answer at once and then mutes the connection, for up to its window of 11 s. The library has by then sent the next fetch, which is ahead of the probe, and may be throttled again.
With the limit lifted, the longest silence was 11.1 s in four runs of that test, and 15.3 s with two to four runs under one quota. So a silence may now last 30 s.
A worker that is cut off from the brokers in mid-fetch keeps its run for 15 s longer. Brokers with a longer window than the default are not covered.

## A wrong protocol

A broker that expects TLS or a login just hangs up. In eight of the nine wrong pairs of listener and `security.protocol` that were tried, librdkafka's error codes were those of a broker that is down.
Its log tells them apart, so `kafka/listener.rs` looks there. The first draft looked for the hints about `security.protocol` that are in librdkafka's source. But 2.16 never adds them to a closed connection's message,
so four of five cases still waited for 120 s. Now the sign is `Disconnected`, by which the library itself knows such an end.
It counts only for a client that has had no answer 2 s later, as a broker that dies hangs up too. So does a proxy in front of brokers that are down, and the message allows for that.
