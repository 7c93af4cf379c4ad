"""A topic that is no longer what a run has read, or was yet to read."""

import os
import re
import signal

from confluent_kafka import Consumer, TopicPartition

from harness import wait_for
from harness.command import TIMEOUT_S

from .topics import HOUR, cuts_of, now_ms, rows_of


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


def compact(broker, topic, oldest=0):
    broker.configure(topic.name, cleanup_policy="compact", segment_ms="1", min_cleanable_dirty_ratio="0.0")

    def is_compacted():
        topic.send((0, topic.now()))
        reader = Consumer({"bootstrap.servers": broker.address, "group.id": "test", "enable.auto.commit": False})
        reader.assign([TopicPartition(topic.name, 0, oldest)])
        first = reader.poll(TIMEOUT_S).offset()
        reader.close()
        return first > 2

    wait_for("the compaction", is_compacted)


def test_a_compaction_is_found_out(cluster, broker, topic):
    run, _, _ = paused_run(cluster, topic)
    compact(broker, topic)
    assert "is compacted" in failure(cluster, topic, run)
    broker.configure(topic.name, cleanup_policy="delete")
    assert "has other records" in cluster.command("preview", run, "rows", "--at", 1, check=False).stderr


def test_also_if_it_has_been_switched_off_again(cluster, broker, topic):
    run, version, _ = paused_run(cluster, topic)
    broker.expire(topic.name, 0, before=2)  # The loss of the last record that was read would show it too.
    compact(broker, topic, oldest=2)
    broker.configure(topic.name, cleanup_policy="delete")
    assert re.search(r"offsets 2 to \d+ of partition 0 are gone", failure(cluster, topic, run))
    assert topic.committed[-1].id in ids_of_refreshed_fork(cluster, topic, run, version)


def test_the_gaps_of_many_transactions_are_no_loss_even_across_a_restart_of_the_broker(cluster, broker, topic):
    topic.start = now_ms()
    run = topic.submit(cluster)
    for restarts in (True, False):
        producers = [broker.producer(transactional_id=f"{topic.name}-{restarts}-{it}") for it in range(6)]
        for producer in producers:
            producer.init_transactions(TIMEOUT_S)
        for turn in range(4):
            sent = []
            for producer in producers:
                producer.begin_transaction()
                sent.append(topic.send(*[(it % 3, topic.now()) for it in range(turn + 1)], by=producer))
            topic.send((0, topic.now()))
            for number, producer in enumerate(producers):
                if number % 3 == turn:
                    producer.abort_transaction(TIMEOUT_S)
                else:
                    producer.commit_transaction(TIMEOUT_S)
                    topic.committed += sent[number]
        topic.await_all(cluster, run)
        if restarts:
            broker.kill()
            broker.start()
    cluster.command("cancel", run)
    assert topic.output(cluster, run) == rows_of(topic.by_cuts(cuts_of(cluster, run)))


def test_a_new_run_does_not_pass_over_a_compacted_start(cluster, broker, topic):
    topic.send(*[(0, 0)] * 4)
    compact(broker, topic)
    broker.configure(topic.name, cleanup_policy="delete")
    status = cluster.wait_for_status(
        topic.submit(cluster, 1), "its end", lambda it: it["phase"] in ("failed", "finished")
    )
    assert "offsets 0 to" in status["reason"]


def unbegun_run(cluster, topic):
    """It begins at the topic's end, and is paused before it has saved a batch."""
    every, topic.every = topic.every, HOUR
    cluster.command("pause", run := topic.submit(cluster, since="now"))
    cluster.wait_for_phase(run, "paused")
    topic.every = every
    return run


def test_records_before_a_runs_start_may_expire_while_it_waits_for_its_first_batch(cluster, broker, topic):
    topic.send((0, -2), (0, -1))
    undecided = broker.producer(transactional_id=topic.name, transaction_timeout_ms=600_000)
    undecided.init_transactions(TIMEOUT_S)
    undecided.begin_transaction()
    topic.send((0, 0), by=undecided)
    cluster.command("pause", run := topic.submit(cluster, 1))
    assert cluster.wait_for_phase(run, "paused")["saved_version"] == 0
    broker.expire(topic.name, 0, before=2)
    undecided.commit_transaction(TIMEOUT_S)
    cluster.command("resume", run)
    cluster.wait_for_phase(run, "finished")
    assert topic.output(cluster, run) == rows_of({3: 1})


def test_none_after_it_may_whatever_their_dates(cluster, broker, topic):
    run = unbegun_run(cluster, topic)
    topic.send((0, -2), (0, -1), (0, topic.now()))
    broker.expire(topic.name, 0, before=1)
    cluster.command("resume", run)
    assert "offset 0 of partition 0 has expired" in cluster.wait_for_phase(run, "failed")["reason"]


def test_records_that_take_the_offsets_of_lost_ones_are_not_passed_over(cluster, broker, topic):
    """Two runs are paused, one before its first batch. The third is frozen, and meets the new log as it reads."""
    topic.start = now_ms()
    topic.send((0, 0))
    synced = broker.log_file(topic.name, 0).stat().st_size
    topic.send((0, 1))
    paused, frozen, unbegun = topic.submit(cluster), topic.submit(cluster), unbegun_run(cluster, topic)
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
    cluster.command("resume", unbegun)
    assert "the brokers have lost" in cluster.wait_for_phase(unbegun, "failed")["reason"]


def test_what_has_been_read_may_expire(cluster, broker, topic):
    run, _, _ = paused_run(cluster, topic)
    broker.expire(topic.name, 0, before=2)
    cluster.command("resume", run)
    topic.await_all(cluster, run)
    cluster.command("cancel", run)
    assert [row["id"] for row in topic.output(cluster, run)] == [1, 2, 3, 4, 5]
