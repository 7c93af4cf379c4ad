"""A topic that is no longer what a run has read, or was yet to read."""

import os
import signal

from confluent_kafka import Consumer, TopicPartition

from harness import wait_for
from harness.command import TIMEOUT_S

from .topics import now_ms


def paused_run(cluster, topic):
    """It has read two records of partition 0, which has got three more since."""
    topic.start = now_ms()
    topic.send((0, 0), (0, 1))
    topic.await_all(cluster, run := topic.submit(cluster))
    cluster.command("pause", run)
    return run, cluster.wait_for_phase(run, "paused")["saved_version"], topic.send(*[(0, topic.now())] * 3)


def failure(cluster, topic, run):
    cluster.command("resume", run)
    reason = cluster.wait_for_phase(run, "failed")["reason"]
    assert [row["id"] for row in topic.output(cluster, run)] == [1, 2]
    return reason


def ids_of_refreshed_fork(cluster, topic, run, version):
    workflow = topic.workflow(topic.now() // topic.every + 2)
    fork = cluster.command("fork", run, "--at", version, "--refresh", "live", "--file", workflow).stdout.strip()
    cluster.wait_for_phase(fork, "finished")
    return [row["id"] for row in topic.output(cluster, fork)]


def test_expired_records_are_not_passed_over(cluster, broker, topic):
    run, version, unread = paused_run(cluster, topic)
    broker.expire(topic.name, 0, before=3)
    assert "offset 2 of partition 0 has expired" in failure(cluster, topic, run)
    assert "has expired" in cluster.command("preview", run, "rows", "--at", 1, check=False).stderr
    assert (
        "give a later `from`" in cluster.command("submit", topic.workflow(), "--data", topic.folder, check=False).stderr
    )
    assert ids_of_refreshed_fork(cluster, topic, run, version) == [record.id for record in unread[1:]]


def test_a_topic_that_was_made_anew_is_another(cluster, broker, topic):
    run, version, _ = paused_run(cluster, topic)
    broker.delete(topic.name)
    broker.create(3, topic.name)
    topic.producer = broker.producer()
    new = topic.send(*[(0, topic.now())] * 6)
    assert "another of its name" in failure(cluster, topic, run)
    assert "another of its name" in cluster.command("preview", run, "rows", "--at", 1, check=False).stderr
    assert ids_of_refreshed_fork(cluster, topic, run, version) == [record.id for record in new]


def test_a_compaction_is_found_out(cluster, broker, topic):
    run, _, _ = paused_run(cluster, topic)
    broker.configure(topic.name, cleanup_policy="compact", segment_ms="1", min_cleanable_dirty_ratio="0.0")

    def is_compacted():
        topic.send((0, topic.now()))
        reader = Consumer({"bootstrap.servers": broker.address, "group.id": "test", "enable.auto.commit": False})
        reader.assign([TopicPartition(topic.name, 0, 0)])
        oldest = reader.poll(TIMEOUT_S).offset()
        reader.close()
        return oldest > 2

    wait_for("the compaction", is_compacted)
    assert "is compacted" in failure(cluster, topic, run)
    broker.configure(topic.name, cleanup_policy="delete")
    assert "has other records" in cluster.command("preview", run, "rows", "--at", 1, check=False).stderr


def test_records_that_take_the_offsets_of_lost_ones_are_not_passed_over(cluster, broker, topic):
    """One run is paused meanwhile. The other is frozen, and meets the new log in the midst of its reading."""
    topic.start = now_ms()
    topic.send((0, 0))
    synced = broker.log_file(topic.name, 0).stat().st_size
    topic.send((0, 1))
    paused, frozen = topic.submit(cluster), topic.submit(cluster)
    topic.await_all(cluster, paused)
    topic.await_all(cluster, frozen)
    cluster.command("pause", paused)
    version = cluster.wait_for_phase(paused, "paused")["saved_version"]
    for node in cluster.nodes():
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        broker.kill()
        os.truncate(broker.log_file(topic.name, 0), synced)
        broker.start()
        topic.producer = broker.producer()
        new = topic.send(*[(0, topic.now())] * 3)
    finally:
        for node in cluster.nodes():
            os.kill(node["pid"], signal.SIGCONT)
    assert new[0].offset == 1
    assert "the brokers have lost" in cluster.wait_for_phase(frozen, "failed")["reason"]
    assert [row["id"] for row in topic.output(cluster, frozen)] == [1, 2]
    assert "the brokers have lost" in failure(cluster, topic, paused)
    assert ids_of_refreshed_fork(cluster, topic, paused, version) == [record.id for record in new]


def test_what_has_been_read_may_expire(cluster, broker, topic):
    run, _, _ = paused_run(cluster, topic)
    broker.expire(topic.name, 0, before=2)
    cluster.command("resume", run)
    topic.await_all(cluster, run)
    cluster.command("cancel", run)
    assert [row["id"] for row in topic.output(cluster, run)] == [1, 2, 3, 4, 5]
