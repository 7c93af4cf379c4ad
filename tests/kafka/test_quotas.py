"""Brokers that answer, and hold records back."""

import json

import pytest

from harness import Cluster

from .topics import Topic


@pytest.mark.long
def test_readers_that_starve_each_other_of_a_quota_are_not_given_up(broker, tmp_path):
    topic = Topic(broker, tmp_path, 8)
    topic.send(*[(id % 8, 0, json.dumps({"id": id, "notes": "x" * 1000})) for id in range(24_000)])
    broker.limit(topic.name, 512 << 10)
    with Cluster(tmp_path / "cluster", 3, BATON_KAFKA_BUS=f"{broker.address}?client.id={topic.name}") as cluster:
        run = topic.submit(cluster, 1)

        def has_finished(status):
            assert "do not answer" not in (status["reason"] or "")
            return status["phase"] == "finished"

        cluster.wait_for_status(run, "its end", has_finished)
        assert [row["id"] for row in topic.output(cluster, run)] == list(range(24_000))
