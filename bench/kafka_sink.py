#!/usr/bin/env python3
"""Times a sink to a topic, in turns with a plain librdkafka producer that is given the same messages ready-made."""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from confluent_kafka import Consumer, TopicPartition

from harness import Cluster
from harness.kafka import Kafka
from harness.small_runs import SmallRuns

ROWS = "SELECT id, sqrt(id + $iteration) AS score, 'region ' || id % 8 AS region FROM ids"
PARTITIONS = 6


def consume(broker: Kafka, topic: str, count: int) -> list[tuple[bytes, bytes]]:
    settings = {"bootstrap.servers": broker.address, "group.id": "bench", "fetch.queue.backoff.ms": 1}
    consumer, messages = Consumer(settings), list[tuple[bytes, bytes]]()
    consumer.assign([TopicPartition(topic, it, 0) for it in range(PARTITIONS)])
    while len(messages) < count:
        messages += [(it.key() or b"", it.value() or b"") for it in consumer.consume(100_000, 0.1)]
    consumer.close()
    return messages


def produce(broker: Kafka, messages: list[tuple[bytes, bytes]]) -> float:
    """The seconds for one transaction."""
    topic, began = broker.create(PARTITIONS), time.time()
    producer = broker.producer(
        transactional_id=topic, compression_type="lz4", partitioner="murmur2_random", queue_buffering_max_messages=0
    )
    producer.list_topics(topic)
    producer.init_transactions()
    producer.begin_transaction()
    for key, value in messages:
        producer.produce(topic, value, key)
    producer.commit_transaction()
    return time.time() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as scratch,
        Kafka(Path(scratch, "kafka"), ["-Xmx1g"]) as broker,
        Cluster(Path(scratch, "cluster"), 2, BATON_KAFKA_BUS=broker.address) as cluster,
    ):
        runs = SmallRuns(cluster, Path(scratch))
        runs.put("ids.parquet", {"id": range(args.rows)})
        for _ in range(args.turns):
            to = {"connection": "bus", "topic": (topic := broker.create(PARTITIONS)), "key": ["id"]}
            parts = {"steps": {"rows": ROWS}, "sinks": {"out": {"from": "rows", "kafka": to}}}
            run = runs.submit(parts | {"inputs": {"ids": "ids.parquet"}, "loop": {"iterations": 1}})
            cluster.command("status", run, "--follow")
            seconds = time.time() - cluster.status(run)["ended_at_ms"] / 1000
            messages = consume(broker, topic, args.rows)
            assert sorted(int(key) for key, _ in messages) == list(range(args.rows))
            assert all(json.loads(value)["id"] == int(key) for key, value in messages[::1000])
            print(f"from saved to delivered {seconds:.2f} s; a plain producer {produce(broker, messages):.2f} s")


if __name__ == "__main__":
    main()
